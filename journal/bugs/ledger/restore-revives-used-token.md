# A used token registered a second node after a restore

**Found by** an independent tester (a model), operators.

**Symptom.** A single-use token regained the use that it had after the backup.

**Cause.** Certificates did not name their invitation.

**Fix.** A certificate has 8 encrypted bytes of the invitation's id, and a recovered node consumes one use. A
certificate of an earlier release has none, and a node that never runs again is never recovered.

**Cost.** 9 bytes in the record of each new node.

**Tests.** `CatchUpTest.FreezeAndUsedOrRevokedTokensOutliveRestore`,
`tests/faults/operators/test_restore_revives_no_used_token.py`.

**Later.** The [change log](../../decisions/ledger-change-log.md) has removed the cases that this fix left open.
