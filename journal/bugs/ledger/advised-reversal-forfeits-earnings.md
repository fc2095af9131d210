# The import's advice to reverse a deposit took a volunteer's earnings

**Found by** an independent tester (a model), operators.

**Symptom.** After `reverse` of a partly spent manual deposit and the import of its row, `payout` paid 0 of 1,100,000 units.

**Cause.** Only a deposit under the same reference counted as a correction, and the advice always changes the reference.

**Fix.** An imported row with the account and amount of a reversed manual deposit is a correction too, also during a restore.

**Cost.** An unrelated row of exactly that amount also leaves the earnings payable.

**Tests.** `tests/faults/operators/test_advised_reversal_keeps_earnings.py`, `PayoutTest.RowThatReplacesManualDeposit*`.
