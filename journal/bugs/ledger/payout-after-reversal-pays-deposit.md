# After a reversal, `payout` paid out a deposit

**Found by** an independent tester (a model), operators.

**Symptom.** Earnings covered the reversal of a spent deposit, and were later paid out of an unrelated deposit.

**Cause.** Unpaid earnings stayed above the balance for the sake of a corrected deposit, and any credit made them
payable again. Earnings that covered a negative balance did the same.

**Fix.** Before each deposit or incoming transfer, the earnings above the balance count as spent, unless it is a deposit
with the reference of one that was reversed on this account. The migration does the same.

**Cost.** A correction under another reference does not make the earnings payable again.

**Tests.** `PayoutTest.DepositDoesNotReplaceEarningsThatCoveredReversal`,
`PayoutTest.DepositDoesNotReplaceEarningsThatCoveredDebt`,
`tests/faults/operators/test_payout_after_reversal_pays_no_deposit.py`.
