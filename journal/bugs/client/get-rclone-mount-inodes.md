# `get` refused an `rclone mount`

**Found by:** an independent tester (a model), reports.

**Symptom:** `disk_full`, with 0 free inodes.

**Cause:** FUSE drivers invent that count.

**Fix:** It is ignored on FUSE.

**Tests:** `tests/faults/client/test_get_ignores_inode_count_of_rclone_mount.py`.
