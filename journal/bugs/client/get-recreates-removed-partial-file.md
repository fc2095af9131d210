# `get` recreated a removed partial file

**Found by:** an independent tester (a model), client.

**Symptom:** The clip got its name with holes in place of its first third.

**Cause:** Each piece opened the partial file by name with `O_CREAT`.

**Fix:** The file is opened once, and never created if some of its pieces may have been counted as intact. Before a
rename, the lock file must still be at its name, or another process could have created the names again.

**Tests:** `tests/faults/client/test_get_detects_removed_partial_file.py`, `RestoreTest.RemovedPartialFileGetsNoName`.
