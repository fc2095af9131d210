# One accounting for two databases

The ledger must take 6,300 payments a second with a p99 of 250 ms per batch, on SQLite and on
PostgreSQL, from one implementation. All figures are from one shared machine: 32 cores, a load
average of 60 to 100, 20 million payments stored, batches of 128 with five quotes each.

## One writer at a time

SQLite has one writer. PostgreSQL could run many, with row locks and retries on conflict, but every
payment updates the escrow's row, so they would queue there anyway, and the two databases would need
different reasoning about races. An advisory lock gives PostgreSQL SQLite's semantics. The books
are then plain sequential functions, and the same 47 tests run on both. Concurrent writers were not
built.

Three things keep the lock short. Quotes are verified before it and proofs signed after it. The
addresses are looked up once before it, so their index pages are in memory. Writes that queue up
during one commit share the next, under savepoints, which also lets 30,000 nodes register in 41 to
66 s, each over a new TLS connection.

## What was measured

At 6,300 payments a second, 70% of the ledger's CPU is Ed25519 and 4% is SQLite. So the writer was
never the first problem. Two alternating runs of 10 s each, on SQLite:

| Change | p50, ms | p99, ms |
|---|---|---|
| One thread verifies a batch | 118, 122 | 216, 210 |
| **Slices of 16 chunks on the pool** | 80, 70 | 168, 146 |
| Also `temp_store = MEMORY`, for the savepoints' journal | 71, 70 | 187, 196 |

The last gained nothing and was dropped. On PostgreSQL, planning the lookup of 128 addresses took
2.5 ms of the 6.7 ms that it cost. Two alternating runs of 15 s each, at a load average near 100:

| Change | p50, ms | p99, ms |
|---|---|---|
| Each statement parsed and planned | 78, 91 | 184, 207 |
| **Prepared once per connection** | 58, 73 | 125, 258 |

The p99 is within this machine's noise: the first variant also had runs of 288, 385 and 1,763 ms
when the load average was 100 to 200. PostgreSQL took 9,900 payments a second at a p99 of 576 ms, and
SQLite saturated at 12,900 before the slices.

## Wrong guesses

- The first runs had a p99 of 1 to 9 s, and the WAL checkpoint looked guilty. It was not: a WAL sync
  took 2 ms, and `/proc/PID/task/*/schedstat` showed the threads waiting for a core 1.7 times as
  long as they ran. `nice` changed nothing, because the kernel's autogroups divide the CPU by
  session. With the session's priority raised, the same binary had a p99 of 206 to 239 ms. The
  figures above, and those in the docs, were taken that way.
- At 20,000 offered payments a second, the event loop spent 37% of its time parsing the quotes of
  batches that it then refused as `busy`, and the run ended in timeouts. Admission now comes first.
- `top -H` shows the whole process's time for the main thread, which looked like a spinning loop.

## Uniform samples without an index

An audit needs a uniformly random payment. The successor of a random address is not uniform: a
chunk's chance is the gap before it, which a node can compute, and so discard the chunks behind
small gaps. A dense serial number would need a second index, which on SQLite repeats the 32-byte key
and nearly doubles the 52 bytes per payment. Instead a sample is everything in one of 2^k equal
ranges, with 2^k just above the payment count. Each chunk's chance is exactly 2^-k, at the price of
a sample size that varies around 0.5 to 1.

## Who may fill the queues

Every request reads the books before the ledger knows whether its key has an account. In simulation, 6,000 concurrent
requests from keys without one made a funded payment fail with `busy`. The options were compared by reasoning.

| Option | Problem |
|---|---|
| A bound per key | Keys are free. |
| A fixed bound per subnet | A dozen subnets fill the queue, or the bound is too low for a studio. |
| Fair queueing | Waiting requests still hold the transport's slots. |
| **A dynamic threshold: a subnet gets an eighth of the free slots** | A flood delays the other users of its own subnet, and one from a hundred or more subnets can take all slots for a moment. |

## Confirmations among 30,000 nodes

A page of 262,144 payments needs 49,090 requests when one node in 32 has departed. Planning the page and then sending 64
requests at a time confirmed 567 payments a second (`ledger_benchmark census`; a fifth of the time was planning, on a loaded
machine). That is below the peak, at which the census would never have ended. Now each section is planned while the others'
requests run, 192 at a time: 2,096 a second, of which the concurrency alone gives about 1,250 by calculation. The
ledger's 256 concurrent dials are the bound.
