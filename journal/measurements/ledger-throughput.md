# The ledger's throughput with its log

## Problem

With the log, closing an epoch for 30,000 accounts held the write lock for 3 s on SQLite and 8 s on PostgreSQL. At 1,260 payments a second and
a round trip of 50 ms the p99 was 173 to 284 ms, and PostgreSQL took 4,296 of 6,300 payments a second.

## Causes

| Cause | How it was found | Change |
|---|---|---|
| One transaction captured over 100,000 row images | known | The weights have their own table by epoch, so the next epoch starts at once, and 128 nodes are credited per transaction. A cheaper capture could at best have restored the 0.4 s of 0.3.0 |
| Without a census, each batch scanned all nodes for one that was ever seen | `pg_stat_statements`: 25 of 37 s | A partial index. The benchmark has no census; in production this affects a network that no census has reached |
| Two row triggers per payment | the same: 9 ms per batch under the write lock | Statement triggers that store one aggregated row, on PostgreSQL |
| A request that also reports saved chunks, as real ones do, wrote twice | reading | One transaction, and one round trip |
| Each registration scanned all nodes for its installation | reading; the benchmark sent no installation id | Three expression indexes |
| Each 1,000 imported rows loaded all deposits of their account and amount | known | `deposit_origins` selects those that a row can repeat |

The gains of the second and third were not measured separately. The benchmark also no longer closes two epochs just before it pays.

## Results

`tools/bench_ledger.py --payments 200000 --rates 1260 --duration 40 --replica-rtt-ms 50` at `a939d9b0`, on one machine with 32 quiet cores.
The first two rows are three alternating runs, and the others one run each, of 18 to 40 s. No node runs.

| Case | p50, ms | p99 | Slowest |
|---|---|---|---|
| 0.3.0, without replicas | 45, 37, 43 | 86, 88, 85 | 114 |
| SQLite | 94, 88, 98 | 134, 128, 130 | 141 |
| while an epoch closes, which takes 17 s | 98 | 144 | 154 |
| one replica paused; killed | 100; 99 | 151; 139 | 165 |
| PostgreSQL with a standby, no added round trip | 51 | 89 | 91 |
| while an epoch closes | 57 | 102 | 107 |
| at 6,300 a second, of which 6,284 are paid | 68 | 153 | 204 |
| SQLite with `--one-core`: undisturbed; epoch; paused; killed | 237; 249; 230; 267 | **2,372; 966; 620; 1,569** | 2,484 |

On one core, 30,000 registrations take 46 s, and 3 CPU seconds at each replica. Payments take half of that core, and 0.5% of one at a replica. A census of 30,000 nodes
adds about a sixth for ranking and planning, without its handshakes. So one core carries 1,260 payments a second, but bursts queue for seconds. The load generator could use that core too.

A bank import of 3,000 and of 30,000 rows of one account and amount takes the ledger 1.1 and 14 CPU seconds on a loaded machine, against 0.8 and 36.
It stays quadratic in the rows that can all repeat each other: those of another format, and those of one day without an id.

## A wrong guess

The journal's index of debits became one on a prefix of the account. Every test passed, but `EXPLAIN` showed a scan: SQLite substitutes `debit_account = $1` into
the indexed expression, which then no longer matches. `QueryPlanTest` now counts the steps.
