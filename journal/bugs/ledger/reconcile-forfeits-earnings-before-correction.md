# A restore between a reversal and its correction forfeited earnings

**Found by** an independent tester (a model), operators.

**Symptom.** A volunteer had spent part of a deposit. The treasurer reversed it, restored a backup, ran `reconcile`, and entered the corrected deposit.
`payout` paid 0 of 400,000 earned units, and all of them without the restore.

**Cause.** `recompute_account` counted the account's whole deficit as spent earnings. The live books leave a reversal's share open until the next credit or debit.
Reading it showed the converse too: a correction during a restore skipped the whole deficit, also the share that a transfer had spent before the reversal, so that much of the deposit was paid out.

**Fix.** The recomputation tracks the share that a payment or transfer has made final, and uses it in both places. No cost.

**Tests.** `PayoutTest.RestoreBeforeCorrectedDeposit*`, `PayoutTest.CorrectionDuringRestoreDoesNotReplace*` and `test_reconcile_keeps_earnings_before_correction`.
