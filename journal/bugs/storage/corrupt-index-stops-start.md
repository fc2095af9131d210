# Some corrupt indexes stopped the node

**Found by** an independent tester (a model), storage.

**Symptom.** One flipped bit in the first page ended the start with "readonly database", "no such column" or "upgrade the program".

**Cause.** Only one of SQLite's error codes led to a rebuild.

**Fix.** Every error does, except a lock and a newer version. The start also compares the columns with a new index's. The version is stored
twice, so that a flipped bit differs from a newer format. If no index can be written, the node builds one in memory.

**Tests.** `CorruptionTest.NoFlippedBit*` in `src/storage/corruption_test.cpp`; `tests/faults/storage/test_corrupt_index_is_rebuilt_at_start.py`.
