# `rclone copy` of an unchanged card withdrew its verdict

**Found by:** an independent tester (a model), clients.

**Symptom:** The job said that its files had been removed.

**Cause:** Each write of an existing key was recorded as a removal.

**Fix:** A write that keeps the key's bytes is none, so `undo` does not revert its metadata either. The first fix required the same chunks, and so missed large and empty objects, as another tester (a model) showed.

**Tests:** `test_equal_object_keeps_job_verdict`, `test_equal_large_object_keeps_job_verdict`.
