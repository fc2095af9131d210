# A backup from during a restore paid earnings twice

**Found by** an independent tester (a model), operators.

**Symptom.** 400,000 units were earned and 800,000 paid out (a regression).

**Cause.** Such a backup kept the unpaid earnings of the first restore, so a later payout's import took the earnings since then for forgotten ones.

**Fix.** They are recorded as `interim_earnings`, which cover the payouts after those of the first restore. A payout that is imported outside a restore is covered by the current earnings.

**Cost.** Two columns. If such a late payout in fact preceded those earnings, they return to the escrow.

**Tests.** `tests/faults/operators/test_backup_during_restore_pays_earnings_once.py`, `PayoutTest.BackupFromDuringRestoreDoesNotRepeatPayout`.
