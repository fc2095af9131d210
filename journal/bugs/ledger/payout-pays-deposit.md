# `payout` paid out deposits and transfers

**Found by** an independent tester (a model), operators.

**Symptom.** A volunteer spent or transferred its earnings, and later got a deposit. The next payout sent part
of that deposit to the bank.

**Cause.** Only a payout lowered `unpaid_earnings`, and a payout was the smaller of that and the balance.

**Fix.** After each payment or transfer, the earnings that the balance no longer covers move to `spent_earnings`. The
migration replays each earner's journal. The first idea, to do this in `post_transfers` for every debit, is wrong twice: a reversal
that precedes its corrected deposit, and a recovered payment that precedes its repeated deposit, would take
real earnings for good. So both are deducted later ([reversals](payout-after-reversal-pays-deposit.md),
[restores](payout-after-restore-pays-deposit.md)).

**Cost.** Books of format version 3; one more statement in the payment of an account with earnings.

**Tests.** `PayoutTest.DepositDoesNotReplaceEarningsThatWereSpentOrTransferred`, `PayoutTest.CorrectedDepositLeavesEarningsPayable`,
`LedgerTest.MigrationFindsSpentEarningsInJournal`, `tests/faults/operators/test_payout_pays_no_deposit.py`.
