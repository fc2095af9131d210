# A deposit that was corrected before `reconcile` was paid out

**Found by** an independent tester (a model), operators.

**Symptom.** `payout` paid 400,000 units of earnings that the account had spent.

**Cause.** `reconcile` took every deposit with a reversed reference for a correction, also the one before the reversal. So neither
of the two marked the earnings as spent.

**Fix.** A correction must follow its reversal in the journal.

**Tests.** `tests/faults/operators/test_correction_during_restore_pays_no_deposit.py`.
