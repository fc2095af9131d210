# `rclone copy` of an unchanged card withdrew its verdict

**Found by:** an independent tester (a model), clients.

**Symptom:** The job said that its files had been removed.

**Cause:** Each write of an existing key was recorded as a removal.

**Fix:** A write that keeps the key's chunks is none, so `undo` does not revert its metadata either.

**Test:** `test_equal_object_keeps_job_verdict`.
