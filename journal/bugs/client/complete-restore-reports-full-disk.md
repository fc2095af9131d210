# A complete restore reported a full disk

**Found by** an independent tester (a model), operators.

**Symptom.** `restore` failed with `disk_full`, and its repetition with `already_exists`.

**Cause.** After the books had taken the last free space, the command rewrote `database.url` with the same content.

**Fix.** An unchanged file is not rewritten. A restore into another database than the recorded one still needs room for that file.

**Tests.** `tests/faults/operators/test_restore_succeeds_after_full_disk.py`.
