# `leave` failed on a full disk, and never ended in a small network

**Found by** an independent tester (a model), storage, and a review of the project's records (a model).

**Symptom.** On a full disk `leave` failed with `disk_full`. With fewer than 5 other failure domains it waited without end, and named no cause.

**Cause.** The command replaced the file `intent` atomically, which needs a free block and inode. The node did not report why nothing was proved.

**Fix.** The node creates `intent` at its start, and on a full disk the command overwrites it in place. The state's reason names the lack of
nodes, and after a minute of that the command fails with `unavailable`, while the node keeps trying.

**Cost.** `/status` has the new key `is_leave_blocked`. A full copy-on-write file system can still refuse the overwrite.

**Tests.** `LeaveVerdict.NamesALackOfOtherNodes`; `test_leave_works_on_a_full_disk` in `tests/system/test_node_operation.py`.
