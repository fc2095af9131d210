# A revocation was lost, and the next one had no effect

**Found by** an independent tester (a model), operators.

**Symptom.** After lost commits, `reconcile` succeeded without the revocation, and the next `revoke-node`
reused its number.

**Cause.** The process caches revocations and registrations, and took its caches for the books.

**Fix.** It writes lost revocations back from its cache, and asks the books whether a node is registered.

**Tests.** `CatchUpTest.RunningLedgerRestoresLostRevocationsAndRegistrations`,
`tests/faults/operators/test_revocations_survive_lost_commit.py`.
