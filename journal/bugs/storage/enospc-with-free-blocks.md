# A node whose writes failed with ENOSPC stayed a member

**Found by** an independent tester (a model), storage.

**Symptom.** With no free inode, a node kept 16 bands and 0 chunks, and downloaded the same 21 chunks for ten minutes.

**Cause.** A lack of space was left to retention, which sees only the capacity from `statvfs`.

**Fix.** A lack of space that the capacity does not show, also from a quota, is a disk fault. The node withdraws, reports it, and returns
with backoff.

**Tests.** `BandRelease.FollowsALackOfSpaceThatTheCapacityDoesNotShow`; `tests/faults/storage/test_node_withdraws_on_enospc_with_free_blocks.py`.
