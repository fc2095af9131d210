# The replay reversed a separate deposit

**Found by** an independent tester (a model), operators.

**Symptom.** Two manual deposits of EUR 50 were rolled back, and the row of one was imported before the nodes returned. The account ended with EUR 50 (a regression).

**Cause.** The replay reversed every manual deposit with the account and amount of such a row.

**Fix.** The replay reverses nothing. An import is refused until witnesses have answered, which includes their replay.

**Cost.** No import while the ledger reaches no node; single deposits work.

**Open.** After `reconcile --ignore-absent-nodes`, or if only [stale nodes](../../decisions/ledger-checkpoints.md#what-remains) answer, an import
can still precede the replay of a manual deposit with another reference. Both are then credited, and the log names them (`ImportAfterIgnoringAbsentNodesCreditsManualDepositOnce`).
The books are the same as for two transfers of one amount, so only the treasurer can decide.

**Tests.** `CatchUpTest.ImportWaitsForReplayAndReversesNoManualDeposit`; `tests/faults/operators/test_replay_keeps_separate_deposit.py`.
