# A restore lost deposits, reversals and transfers

**Found by** a review of the project's records (a model).

**Symptom.** Balances were wrong until the treasurer had repeated them. Earnings that an upload had spent were then paid out of a later deposit, and a new `transfer` could overdraw an account.

**Cause.** Only the books had them, and their order among the payments.

**Fix.** The [change log](../../decisions/ledger-change-log.md). Every command now counts as new, so `transfer` checks the real balance.

**Tests.** `CatchUpTest.DepositOutlivesRestore`, `ChangeExchangeTest`, `PayoutTest.DepositDoesNotReplaceEarningsThatRecoveredPaymentSpent`, `PayoutTest.TransferDuringRestoreDoesNotOverdraw`, `ModelTest`.
