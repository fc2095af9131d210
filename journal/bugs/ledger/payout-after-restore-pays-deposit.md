# After a restore, `payout` paid out a deposit

**Found by** an independent tester (a model), operators.

**Symptom.** Earnings that were transferred after the backup were paid out of a later deposit.

**Cause.** No spent earnings were deducted during a restore, and `reconcile` saw only the final balance.

**Fix.** Transfers and new payments deduct them at once. Only recovered payments wait for `reconcile`, since their order
among the repeated deposits is unknown.

**Cost.** A new upload that precedes the repetition of a deposit spends earnings. The account keeps the money, but as a
deposit.

**Tests.** `PayoutTest.DepositDoesNotReplaceEarningsThatWereSpentDuringRestore`,
`tests/faults/operators/test_payout_after_restore_pays_no_deposit.py`.

**Later.** The [change log](../../decisions/ledger-change-log.md) has removed the cases that this fix left open.
