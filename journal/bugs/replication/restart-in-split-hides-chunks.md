# A restart during a split hid chunks

**Found by:** an independent tester (a model), storage.

**Symptom:** After a restart during a split, chunks whose seven holders were all in the other half were `unavailable`.

**Cause:** Restarted nodes have no parent bands, so the tables split at once, and the reader searched only the address's section.

**Fix:** The [directory of sources](leaving-holders-are-not-asked.md). A node announces itself in every other section of its
chunks, also while its own table still covers that section, because the tables there may have split already.

**Tests:** `tests/faults/storage/test_chunks_stay_readable_after_restart_in_split.py`; `Source.AnActiveNodeOfAnotherSectionIsRead` in
`src/replication/source_test.cpp`.
