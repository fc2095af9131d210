# One old and one empty replica of three lose a deposit and repeat a payout

Found by an independent tester (a model), payments. All three replicas together were a quorum, and only an empty majority counted as a restore.

An election now counts as a restore whenever the replicas that it discounts are a majority. A replica stores that it started empty until it is admitted; before, a restart during its refill made it merely old.
That is an extra table in `ledger_log.sqlite`, which 0.4.0 ignores.

The first fix failed in the extended model, in about 1 of 500 seeds: the replicas had also forgotten their terms, so the restore reused a low one, and a returning copy of the database replaced
the restored history without a further restore. Such a term now skips 2^20 numbers and a random offset. It is computed from the newest entry's term, so that failing attempts do not add up.

Cost: one empty disk and a restart of another replica, of three, need `reconcile` even if nothing was lost.

Tests: `test_old_and_empty_replicas_repeat_no_payout`, `LogWriterTest.EmptyAndRestarted*`, `ReplicaThatRestartsDuringItsRefill*`, `LogModelTest.CountsEachLossAsRestoreUnderSevereFaults`.
