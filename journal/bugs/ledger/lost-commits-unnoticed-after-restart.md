# Lost commits went unnoticed if the ledger restarted too

**Found by** a review of the project's records (a model).

**Symptom.** After the promotion of a lagging standby, confirmed payments were back in the balance.

**Cause.** The last confirmed commit number was only in the process's memory.

**Fix.** The nodes keep a [checkpoint](../../decisions/ledger-checkpoints.md), which further commits cannot overtake.

**Tests.** `CatchUpTest.OldDiskIsNoticedAfterMoreCommitsThanItLostAndDaysLater`,
`tests/faults/operators/test_lost_commits_are_replayed_after_restart.py`.
