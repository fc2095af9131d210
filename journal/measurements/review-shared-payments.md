# Independent test of the shared payment transactions

A model that wrote none of [this code](../decisions/shared-payment-transactions.md) tested it. Each figure is from one run on one machine.

## Bugs

| History | Result | State |
|---|---|---|
| The ledger restarts, and a node of the group with which it exchanges the network file has stalled | The exchange took 5 s, and was cancelled with its request after 3 s. Payments were refused until a group had no such node, or the first census had ended. `f9b22bd3` has the same code | fixed: the exchange outlasts the requests |
| A team's roster becomes outdated between a batch's read and its commit | every batch of that transaction failed with `unavailable` | fixed |
| A first census fails to list the sections | it paused for payments that waited for lookups until its end | fixed, from reading and without a test |
| Small batches on PostgreSQL | three round trips for each request, to resolve its payer | fixed: each statement covers all payers |
| After an outage of a minute, the ledger has less capacity than the uploads need | a refused batch has no priority over newer ones, so one reaches its timeout of 90 s, and its upload fails with `ledger_unavailable` | **open** |

## The outage

`tools/bench_ledger.py --cases outage`: 500 uploads at 3,600 chunks a second, and a ledger that is killed for a minute.

| Cores | The first census | Result |
|---|---|---|
| 8 for the ledger and 8 for the rest, on a quiet machine | pauses, as it does now | the full rate after 2 s, and the backlog paid after about 10 s |
| the same, at the same time | never pauses | after 4 s, and about 14 s |
| 8 quiet ones for everything | never pauses | **an upload timed out**; the rates were not recorded |
| 16 overloaded ones | never pauses | **an upload timed out**. The ledger got 1.3 cores, and paid about 1,200 a second from its third second on |

## PostgreSQL

Payments a second with 300,000 stored, in 12 s, with five replicas at 50 ms. The ledger, two servers, the load generator and the nodes shared 8 quiet cores.

| Case | Before | With set-oriented statements |
|---|---|---|
| `quiet`, 7,200 offered | 2,378 | 5,220 |
| `peak` | 1,266; p99 2.3 s | 3,041; p99 1.9 s |
| `full-batches`, 6,300 offered, during the end of a census | 5,404 | 5,575 |

The earlier [6,284 a second](ledger-throughput.md) were batches of 128 without an added round trip, so the 1,301 of small batches were no regression against them.
That measurement was not repeated under its own conditions, so a smaller regression of full batches is not excluded.

## What held

- In the simulator, six callers sent overlapping repetitions and the same chunks, beside malformed requests, through two restarts and a member's removal. No balance or budget was overdrawn, and all callers got one proof for each chunk.
- Three clients of `f9b22bd3` and three new ones made 415 uploads on seven real nodes, while the ledger was killed 15 times, each time as a backup started. No upload failed, each balance matched the reported amounts, and all backups passed `check --offline`.
- On overloaded cores, where the ledger refused nine requests in ten, `status`, `check`, `backup`, `deposit`, `invite` and `publish` each took under 5 s, and `accounts` 16 s. The write-ahead log reached 91 MiB.
- On those cores, a kill under 500 uploads charged each chunk once. At 1,260 a second, `full-batches`, `epoch`, `paused-replica` and `killed-replica` ran without a failed payment, and so did the remaining figures and a small `bench_ledger_restore.py`. Their times say little; the slowest payment, with a killed replica, took 1.8 s.

## Not tried

A standby's takeover or a freeze on real programs during an overload, a loss of power during a background checkpoint, the rate of audits and the duration of a whole census in a long overload, and the rate of teams.
