# With large blocks, restored records beside a hole stayed unlisted

**Found by:** a review of a related fix (a model).

**Symptom and cause:** On ZFS an erasure leaves zeros beside its hole. The store allowed for them, and so skipped a segment whose surplus was a restored record.

**Fix:** A segment whose surplus may be either is scanned too: one in each maintenance pass, and all before a verdict of `leave`.

**Cost:** On such file systems, the headers of each segment with holes are read after each start and change, one segment in 10 s.

**Tests:** `RestoreTest.RecordRestoredBesideAHoleIsListedWithLargeBlocks`, which sets the block size. It has not run on ZFS.
