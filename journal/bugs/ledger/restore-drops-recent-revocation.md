# A restore undid a recent revocation

**Found by** an independent tester (a model), operators.

**Symptom.** The node was active again, and `reconcile` succeeded.

**Cause.** Nodes learned of it only at their next poll.

**Fix.** The [change log](../../decisions/ledger-change-log.md) has every sanction.

**Tests.** `tests/faults/operators/test_restore_keeps_recent_revocation.py`.
