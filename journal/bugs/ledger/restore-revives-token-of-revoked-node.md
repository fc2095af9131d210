# A restore revived the token of a revoked node

**Found by** an independent tester (a model), operators.

**Symptom.** Its single-use token registered a second node. So did that of a node which had not run.

**Cause.** Only nodes that lookups found consumed their invitation again.

**Fix.** The [change log](../../decisions/ledger-change-log.md) has every registration.

**Tests.** `tests/faults/operators/test_restore_revives_no_token_of_revoked_node.py`, `CatchUpTest.TokenOfNodeThatHasNotRunStaysUsedAfterRestore`.
