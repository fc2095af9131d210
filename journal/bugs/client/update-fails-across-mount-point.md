# `get --update` failed below a mount point

**Found by:** an independent tester (a model), client.

**Symptom:** Each file failed with "Invalid cross-device link".

**Cause:** All partial files were on the drive of the root.

**Fix:** On another drive, a partial file is written beside its final name and synced by itself. Where a rename fails
within one file system, as across a bind mount, the file is copied.

**Tests:** `tests/faults/client/test_update_crosses_mount_point.py`, `test_update_adds_files_below_a_bind_mount`.
