# Review of the ledger's one writer and its standbys

By an independent tester (a model). All runs were on one machine with saturated cores, or simulated.

## Recorded histories

`test_ledger_history_under_takeovers.py` runs three ledger processes and five replicas under uploads into a project, deposits, transfers and payouts. The writer is killed, paused, cut off, or replaced by an old backup.
Each time one replica is killed, and another is killed, paused, or returns with an old or empty log. The check requires exact balances, the catalog's names, payouts that are numbered
without gaps and repeat identically, no restore, no failed command, and a refusal by the old writer.

| Run | Confirmed commands | Slowest | Result |
|---|---|---|---|
| SQLite, before the fixes | 802 | 16.6 s | Nothing lost or repeated, but **two transfers failed** |
| One shared PostgreSQL server, before | 684 | 17.5 s | Passed |
| Rolling upgrade from f9b22bd3, before: old and new ledgers on one PostgreSQL server with a paused writer, then the replicas | 398 | 10.8 s | Passed |
| SQLite, after | 471 | 12.4 s | Passed |
| One PostgreSQL server for each process, after | 477 | 12.2 s | Passed |
| One shared PostgreSQL server, after | 451 | 13.5 s | Passed |
| The rolling upgrade, after | 516 | 10.7 s | Passed |
| SQLite, after: three of five replicas fail a minute apart, the set shrinks to three, and the writer fails three times | 1,369 | 13.3 s | Passed |

## Bugs

| Bug | Fix | Test |
|---|---|---|
| A follower undid confirmed entries to follow a restore, and so erased their last copy | It keeps them. A standby then shows `no_quorum`, and requests no term, since its promises would block the other standbys | `LastCopyTest.*`, `test_standby_keeps_changes_that_a_restore_lost` |
| A writer with a stalled disk kept its term, and every command failed | It syncs its database's directory each second, and ends its term after 3 s. A deposit then takes 10.1 s | `test_standby_replaces_writer_with_stalled_disk` |
| A replica that froze between the two rounds of a change delayed payments by 10.7 s | Each further promise starts another confirmation. The slowest payment takes 0.57 s (simulated) | `SetPolicyTest.MemberThatFreezesDuringChange*` |
| The standby that lost an election waited 10 s for a paused replica, and meanwhile held each request for 4 s. With the 10 s for the paused writer, that exceeded a command's first 15 s | An election ends once a majority cannot promise any more | `OwnDatabaseTest.StandbyThatLosesTheElection*` |

After the fixes, 1,000 seeds of each of the three campaigns of the log's model pass. The mutation `no-replay` applies again, and its test fails on it. `test_status` failed because its forecast needs a payment in the last 8 epochs; see [the changed tests](changed-tests-0.5.0/one-writer.md).

## Open, or not tried

- A process that starts without `--standby`, or takes over without it, still undoes what a restore has lost, as released ones do.
- A client waits 10 s for a paused writer, although a standby writes after about 6 s. Two silent endpoints can therefore fail a command's first call. Two standbys that split the votes beside a paused replica can still hold requests for 4 s. Both are from reading the code.
- A writer that the replicas reach, but the clients do not, keeps its term.
- Not tried: a stalled PostgreSQL disk, delayed links, a loss of unsynchronized writes, an automatic addition to the set within a recorded history, and a rollback under old and new processes on one database.
