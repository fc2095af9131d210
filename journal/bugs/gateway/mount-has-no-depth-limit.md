# The mount had no limit on the depth of a tree

**Found by** an independent tester (a model), connectors.

**Symptom.** A lead from reading: a crafted link could have more levels than any other reader accepts. Each
inode owns its parent, so releasing a long chain recurses.

**Cause.** The limit is in `TreeCursor`, which the mount does not use.

**Fix.** A lookup or listing below that depth fails with `EIO`.

**Tests.** `test_mount_has_the_depth_limit_of_other_readers`.
