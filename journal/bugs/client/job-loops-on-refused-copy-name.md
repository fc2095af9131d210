# A job whose name its drive could not store never ended

**Found by:** an independent tester (a model), drives.

**Symptom:** A source named `Interview 10:30` was copied to exfat-fuse again every 10 s.

**Cause:** The check of names skipped the copy's own, and every `not_found` counted as an absent drive.

**Fix:** The own name and the support for symbolic links are checked before the copy. `not_found` remains only if the drive is
absent.

**Tests:** `tests/faults/client/test_job_ends_if_drive_refuses_copy_name.py`.
