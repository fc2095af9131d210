# A repeated `reconcile` confirmed a payout that the books lacked

**Found by** an independent tester (a model), operators.

**Symptom.** It succeeded without the file and refused the file, so the earnings were paid twice.

**Cause.** Both steps assumed that a finished restore was right.

**Fix.** Naming or importing an unknown payout freezes payouts again. If the administrator names too early a
payout, the checkpoint shows that: `reconcile` reports `missing_payout_count`, and payouts stay frozen.

**Tests.** `PayoutTest.PayoutThatIsNamedAfterRestoreHasEndedIsNotRepeated`,
`tests/faults/operators/test_reconcile_rerun_detects_missing_payout.py`.
