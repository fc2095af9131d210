# `get --update` accepted a truncated clip below `.TemporaryItems`

**Found by:** an independent tester (a model), clients.

**Symptom:** Status 0, with a warning about system files.

**Cause:** A conflict was tolerated by its directory's name, while `put` tells footage from metadata by its size.

**Fix:** It is tolerated only for a stored entry that `put` would now omit.

**Tests:** `tests/faults/client/test_get_compares_clip_in_system_directory.py`.
