# Clients took the backup's catalog for complete

**Found by** an independent tester (a model), operators.

**Symptom.** Before `reconcile`, `get` omitted the newest card, and a rotated kit opened an empty account.

**Cause.** Restored books served accounts at once.

**Fix.** They answer `unavailable`, with the cause, until they have [caught up](../../decisions/ledger-checkpoints.md).

**Tests.** `NetworkTest.RestoreRecoversPaymentsAndRevocations`,
`tests/faults/operators/test_pending_restore_serves_no_stale_catalog.py`.
