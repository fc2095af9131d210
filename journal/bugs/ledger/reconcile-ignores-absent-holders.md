# `reconcile` succeeded while half of the nodes were off

**Found by** a review of the project's records (a model).

**Symptom.** It reported no failed node, and the books never debited their chunks.

**Cause.** It counted only the nodes that lookups found, and scanned once.

**Fix.** It expects the nodes that were online at the backup, and at least as many as the last checkpoint
states. Fewer than three may be missing, or a tenth. Each absent node is scanned when it returns.

**Cost.** With more absent nodes, no account is served until they return or the administrator passes
`--ignore-absent-nodes`.

**Tests.** `CatchUpTest.EvictedHoldersAreAwaitedOrScannedOnTheirReturn`,
`tests/faults/operators/test_reconcile_accounts_for_absent_holders.py`.
