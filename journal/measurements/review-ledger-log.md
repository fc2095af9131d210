# Independent test of the ledger's log

A model that wrote none of the log tested it on the real programs, on one loaded machine without link delay, and reviewed the changed tests.

## Bugs

Random faults found none of these. Each came from reading an exception to the quorum rule, and building the history that reaches it.

| History | Result | State |
|---|---|---|
| Of five replicas, one has an old disk, one an empty one, one is down; then a restore | payout twice | fixed |
| The replicas that `replica force` dropped return; an older backup is restored | payout twice | fixed, except until the ledger has reached them |
| All replicas are replaced, the former ones are erased; an older backup is restored | deposit and payout lost | fixed |
| An upgrade with `--replica` is rolled back, and repeated without it | payout twice | fixed |
| [The log that this refused upgrade leaves](../bugs/ledger/abandoned-log-replaces-database.md) | payout twice | fixed |
| A restore of a backup from before a `publish` | an epoch closed under the old `epoch_s` | fixed |
| `leave` on a replica | "safe to switch it off" | fixed; it still exits with 0 |
| A replica's disk is full; a bootstrap node never starts | no cause, no remedy in the message | fixed |
| The upgrade of 7 million earnings entries on PostgreSQL | one statement timeout, after the conversion | timeout raised, not measured again. SQLite took 2.4 GB of memory for 3.6 million |
| [The loss of both the database and the log](../bugs/ledger/lost-log-leaves-negative-balance.md) | negative balances | open |
| `put` starts while no node runs | status 75 after 13 s instead of 5 minutes, since the beacon needs the quorum | reported |
| `revoke-node` of a replica | it stays in the quorum, without a message | open |

## What held

- Six runs of 90 to 120 s with two running ledgers: 73 restores or rollbacks, one-way partitions, pauses, restarts of all, one old or empty disk at a time, and
  changes of the set. Two began with a rolling upgrade from 0.3.0 under load, and one shared a PostgreSQL server. Each ended with a restore of its oldest backup.
  Of 2,261 confirmed deposits, imports, transfers, payouts (also empty ones) and uploads, none was lost or doubled, and no prefix of the journal overdrew an account.
  One node exited because the script had removed its network file.
- A backup of 0.3.0 that lacked a transfer, reversal, label, freeze, rotation, payout and 2,000 imported rows ended with equal accounts, across a kill during its first start.
- A copy from before the upgrade beside the running ledger; a full disk at the ledger; replicas that change their address; `replica force` after the loss of a majority.

Recorded client histories on 18 nodes, under faults of nodes, replicas and the ledger. A restore or rollback excused nothing.

| Programs | Commands, of them `put` | Faults | Result |
|---|---|---|---|
| just before `37629097` | 245, 28 | 84 | all 42 checks pass |
| `37629097` | 1,999, 341 | 40 | 40 of 41 pass; the other is the early end of `put` above |
| `88c33a4b` | 584, 89 | 32 | all 41 pass |

## Changed tests

| Tests | Verdict |
|---|---|
| Those of the witnesses, replaced by `QuorumTest`, `DoubleSpendingTest` and `test_old_database_pays_no_earnings_twice`; `LossOfChangeThatReachedNoNode`; `test_ledger_on_old_disk_*` | as strict or stricter |
| `TheCoordinatorSendsACopyAgainAfterAFailedForward` | another trigger, the same verdict, one more assertion |
| `ModelTest` | Weaker: it lost the incomplete restore, and passes without `recompute_spent_earnings`. The new `LostLogTest` fails 6 of 6 seeds without that, and passes 126 with it. It closes no epoch after the backup, which the old model did |
| About 50 unchanged restore tests | An intact log bypasses their subject. 17 files now run with and without it. Most others require what only the log can give |
| `RecoversPaymentsAfterClockWasAheadOrBehind`, `TransferWaitsForPaymentsSinceBackup` | no longer reached the scan; repaired |
| `test_restore_keeps_key_assignment`, `test_restore_keeps_later_freeze` | Weaker: they repeat no command after the restore. A repeated `unfreeze` is now a new command |
| `ChangeExchangeTest` | Weaker: the tests import only a deposit from a witness of 0.3.0 |
| `HealthTest.IndexOfSuspendedNodeOrFailedDiskIsNoCopy` | the same verdict; its set-up may take 5 minutes instead of 30 s |
