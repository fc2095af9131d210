# `reconcile` debited a payout without its earnings

**Found by** an independent tester (a model), operators.

**Symptom.** A balance of 0 became -799,600.

**Cause.** The import covered the payout with the backup's earnings, which an upload had spent.

**Fix.** The [change log](../../decisions/ledger-change-log.md) states what each paid account had spent. The import credits that too.

**Cost.** One logged change per payout and account that has ever spent earnings.

**Tests.** `tests/faults/operators/test_reconcile_credits_paid_out_earnings.py`, `ModelTest`.
