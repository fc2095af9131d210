# A locked directory slowed `get`

**Found by:** an independent tester (a model), client.

**Symptom:** Under `flock OUTPUT larkspur get`, each file on exfat-fuse waited 0.5 s (a regression).

**Cause:** Each rename repeated all attempts to lock the directory.

**Fix:** After one timeout, the renames in that directory make one attempt each, until one succeeds.

**Tests:** `tests/faults/client/test_locked_directory_does_not_slow_get.py`.
