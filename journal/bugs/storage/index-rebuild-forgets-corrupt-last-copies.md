# An index rebuild forgets corrupt last copies

**Found by** an independent tester (a model), storage. Release 0.2.0 has it too.

**Symptom** The only holder of 8 chunks starts while its disk misreads one bit in each block of the segment and of `index.sqlite`. `leave` reports that it is safe to switch off, although the chunks exist only on that disk and are intact once the fault ends. A deleted index has the same effect.

**Cause** `recover_index` replaces the damaged index, and `SegmentIndexer` reports only read errors and records with a valid header. Blocks that cannot be parsed reach neither `corrupt-addresses` nor `unreadable_segment_count`.

**Fix** A scan reports the unverified address in each corrupt header, and `leave` requires other copies of it. A rejected non-zero block is a header if it has the magic or is the first data after a record; within the last batch, data after a gap counts as a torn write. If the address itself is damaged, no node has it, and `leave` fails.

**Failed attempt** The first version also reported the overwritten headers of records whose addresses the index had supplied, which would have blocked `leave` after their repair (`RestoreTest.ChunksWithCorruptHeadersAreReported` failed). `chunks/corrupt-locations` now identifies those records.

**Cost** A new file with 32 bytes for each corrupt record. `leave` never succeeds while a header's address is destroyed and no read of this release has recorded its location, as after an index rebuild or for damage that 0.2.0 found. By reading, still not counted: records that read as zeros, deleted segments, and headers without the magic that follow another corrupt record or a gap in the last 8 MiB.

**Tests** `tests/faults/storage/test_index_rebuild_keeps_corrupt_last_copies.py` (`slow`), `OutageTest.RebuildReports*`.
