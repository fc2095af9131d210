# After a crash on a full disk, a node listed chunks that it lacked

**Found by** a review of the project's records (a model).

**Symptom.** A restarted node listed 2 or 3 chunks that were in none of its segments.

**Cause.** Records that were punched before the index had space to change were remembered only in memory, and stayed listed meanwhile.

**Fix.** The index hides them at once. Each start compares the index with the holes of the segments, and reads the header of each record
that touches one.

**Cost.** The start reads the extents of each segment.

**Tests.** `FullIndexTest.NeverListsAnErasedChunk` in `src/storage/full_index_test.cpp`;
`tests/faults/storage/test_crash_on_full_disk_leaves_no_phantom_copy.py`.
