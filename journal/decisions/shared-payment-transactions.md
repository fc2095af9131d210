# Payments at the peak hour: share every step

## The problem

The peak hour needs 7,200 payments a second from 3,000 payers, in batches of 1 to 4, on 8 cores and during a census. The ledger of `f9b22bd3` paid 1,700 to 2,700,
each after 3 to 5 s. The suspects were the seven read transactions of each request, and an admission limit that was worth seconds of work.

## Method

`tools/bench_ledger.py --payments 2000000 --duration 15`, on one machine. The ledger has 8 cores, and SQLite on a virtual disk. Five log replicas answer after 50 ms.
The 30,000 nodes are models with a TLS listener each, which answer lookups and the census without delay, but no audit. A census restarts as soon as it ends.
`peak` and `overload` send each request once, whatever the latency, so a refused one is missing from the rate. Every proof is verified, and the number of new rows must equal the number of proofs.
No payer is a team.

## Results

Three alternating runs on a quiet 32-core machine. A second testbed used the other 16 cores and the same disk in each new run, and in the first old one.

| Case | `f9b22bd3`: paid a second | p99, ms | New: paid a second | p99, ms | p99 of a refusal, ms |
|---|---|---|---|---|---|
| `peak`, 7,200 offered | 1,691; 2,513; 2,726 | 6,278; 4,083; 3,869 | 7,037; 6,929; 7,042 | 579; 708; 594 | 124; 151; 55 |
| `overload`, 21,600 offered | no result within the run's time limit; 2,012; 2,142 | 4,732; 4,305 | 10,692; 10,280; 8,789 | 904; 680; **1,070** | 69; 48; 78 |

At the peak, 1 to 3.5% of the requests were refused, so **the rate is 2 to 4% short**, although the capacity is higher. The census's long write of its observations is the suspect, and is not proved.
The census visited 1,060 to 1,200 nodes a second at the peak, and 80 to 240 in the overload.

One run each, on the same machine:

| Case | Result |
|---|---|
| `uploads`: 500 of the client's own payers at 7,200 a second, with repetitions and the hint | all paid at that rate; p50 351 ms, p99 1,043 ms |
| `fast-client`: one payer at 1,200 a second and 250 ms | all paid at that rate; p50 372 ms, p99 416 ms |
| `single-chunks`: 7,200 requests of one chunk | 6,515; p99 388 ms. The census was in a phase without visits |
| `beyond-memory`: the file's cached pages are dropped every 100 ms, without a census | 4,471; p99 756 ms. This models a large table, whose tree would be deeper |
| `peak` on PostgreSQL with a synchronous standby, all on the 8 cores, and a million payments | **1,301**; p99 1,677 ms. The old ledger was not measured there |
| `outage`: 500 uploads, and a ledger that is killed for a minute | **not measured at 3,600 a second**. The first run reached its time limit. In a second one, on overloaded cores, the restarted ledger paid nothing for 80 s |

Before its first census, a ledger pays only after it has exchanged the network file with a node, and the modelled nodes of those two runs lacked that method. They now have it.
A third run, at 1,000 a second on overloaded cores, paid 1,003 in the third second after the restart and 1,160 a second on average from then on, each chunk once.
It never had five consecutive seconds above 95% of the rate, so the benchmark reported no recovery time.
The second run also shows a weakness: payments that wait for the first census count as load, so that census pauses for them.

## What each step gained

Single runs of 12 s, on 16 reserved cores of a machine whose other cores were saturated. They are slower than those above. The steps add up, and those in one row were not measured apart.

| Step | No census | `peak` | `overload` | What bound next, by `perf` |
|---|---|---|---|---|
| Shared gate, reads and commit; admission by delay; a connection only for writes; a census that pauses | 5,640 | 5,564 | **2,530** | the event loop, which parsed each request that it then refused. `malloc` and `free` took 36% of it |
| Refuse before the gate; parse and encode on other threads | 5,403 | 5,641 | 5,532 | the writer: 0.74 cores, plus its flushes, in 3 to 5 transactions a second |
| Statement journals in memory (14% of the writer); checkpoints on another thread (12%); stop at the first open journal entry; wake one thread for 16 chunks (15% of the loop) | 7,069 | 6,779 | 6,680 | 10 runnable threads on 8 cores, so the writer and the loop waited behind signatures |
| 5 compute threads instead of 16; the search for copies pauses too | | | | measured only on the quiet machine, so its own gain is unknown |

## Options that lost, and wrong guesses

- **Removing the seven reads was not enough.** With them shared, an overload still halved the goodput, because a refusal cost a parse.
- **The gate's state in memory** was the plan, and was not built. One shared read every 5 ms has the same effect: all reads together take 0.4 cores.
  It needs no invalidation after a replay, a restore or a lost term, and a freeze applies to the next transaction as before.
- **mimalloc**, preloaded, changed `peak` from 5,641 to 5,070 in the second step, and from 6,779 to 6,436 in the third; the run without a census rose from 5,403 to 6,138. That is within the noise, so the dependency was not added.
- **A fixed limit on the chunks in progress** is either seconds of work on a slow machine, or too little for far replicas. The limit is now what the last 2 s finished in 0.6 s.
- **A census costs 60 core-seconds**, of which 47 are on its two TLS threads and 7 on the event loop. That does not explain 44 to 71% of four cores for three minutes at full size.
  Before its first census, however, a ledger looked up every paid chunk. It now ranks by the sections' lists, and looks up only a chunk whose signers might undercut the group. Whether that was the cause is not proved.

## What stands in the way

In the third step's overload, at 6,700 payments a second, the cores went to: verifying quotes 2.0, the event loop 0.74, ranking signers 0.67, the writer 0.62, reads 0.39, and signing 0.13.
At 10,000 a second the ledger uses 6.5 of its 8 cores, and its five compute threads are nearly full. Batch verification and a cheaper ranking would come next.
A team's member still costs up to two statements in the write transaction, for its budget.
[A later review](../measurements/review-shared-payments.md) measured the outage, and removed the statements that each request ran to resolve its payer.
