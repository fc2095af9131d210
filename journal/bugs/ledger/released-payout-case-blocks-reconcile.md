# Payouts `march` and `March` of 0.1.0 blocked `reconcile`

**Found by** an independent tester (a model), operators.

**Symptom.** The second file conflicted with the first.

**Cause.** The import looked up the reference without regard to case.

**Fix.** Only an equal reference or number conflicts.

**Tests.** `PayoutTest.ImportsPayoutsWhoseReferencesDifferInCase`,
`tests/faults/operators/test_released_payout_case_does_not_block_reconcile.py`.
