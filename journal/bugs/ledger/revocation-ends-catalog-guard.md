# Revoking some absent holders gave the older project

**Found by** two independent testers (models): one by reading, and one on the real programs.

**Symptom.** After `reconcile --ignore-absent-nodes`, names failed, as they should. After `revoke-node` of one of three absent holders, `ls` succeeded with the name from before a `rename`, although the other two had the record.

**Cause.** [The guard](../catalog/untraced-record-gives-older-project.md) left revoked nodes out of its count.

**Fix.** They count until all absent nodes are revoked. `reconcile` also says now that names fail, which it did not.

The check for last copies also approved such a node, since it knew no payment for its chunks. It now refuses while the guard is on.

**Cost.** The administrator must revoke all of them, not some, and with `--force`.

**Not changed.** The guard also covers an account that is new or has no balance, since the restore may have lost its creation or deposit. Accepting the loss needs a balance, as does each upload that a name could refer to.

**Test.** `test_revocation_of_one_receipt_holder_gives_no_older_project`.

**Second fix.** Another tester revoked a holder before the restore. The scan's own count had the same mistake, so it counted as complete. Nodes that were revoked since the backup now count as missing there, while any other is.
Such a restore can need `--ignore-absent-nodes` where it did not. Tests: `test_revocation_before_restore_gives_no_older_project`, `NetworkTest.RevokedNodeCountsAsUnscannedBesideAbsentOnes`.

**Third fix.** With fewer than three absent nodes, or at most a tenth, the check for last copies still approved an unscanned one, as a further tester (a model) showed. It had borrowed the guard's threshold, which assumes that
a chunk keeps three holders. The check exists for the chunks that do not. It now refuses every node that does not list its chunks, and that the last scan after a restore has missed.
So a node that was lost before a restore, or one that counts as a restore, needs `--force`. Tests: `test_revocation_after_restore_keeps_two_holders.py`, `NetworkTest.UnscannedNodeIsNotRevokedAfterRestore`.
