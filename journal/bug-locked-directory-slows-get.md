# locked-directory-slows-get

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** `get` waits 0.5 s for each file in a locked exFAT directory (a regression).

**Cause:** `rename_by_creation` repeats all lock attempts for every file.

**Fix:** open. Proposed: remember the timeout for each directory.

**Tests:** `tests/faults/client/test_locked_directory_slows_get.py`, which is expected to fail.
