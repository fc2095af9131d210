# An index rebuild forgets corrupt last copies

**Found by** an independent tester (a model), storage. Release 0.2.0 has it too.

**Symptom** The only holder of 8 chunks starts while its disk misreads one bit in each block of the segment and of `index.sqlite`. `leave` reports that it is safe to switch off, although the chunks exist only on that disk and are intact once the fault ends. A deleted index has the same effect.

**Cause** `recover_index` replaces the damaged index, and `SegmentIndexer` reports only read errors and records with a valid header. Blocks that cannot be parsed reach neither `corrupt-addresses` nor `unreadable_segment_count`.

**Fix** None yet. Proposed: withhold the verdict while a segment has non-zero blocks that cannot be parsed, other than a torn tail.

**Tests** `tests/faults/storage/test_index_rebuild_forgets_corrupt_last_copies.py` (`known_bug`, `slow`).
