# `reconcile` took the earnings since the restore

**Found by** an independent tester (a model), operators.

**Symptom.** A wallet fell from 15,978 newly earned units to 0.

**Cause.** An imported payout was covered by the current unpaid earnings.

**Fix.** It is covered by `backup_earnings`, which a restore records.

**Tests.** `PayoutTest.ImportedPayoutSparesEarningsSinceRestore`, `ModelTest`,
`tests/faults/operators/test_reconcile_keeps_new_earnings.py`.
