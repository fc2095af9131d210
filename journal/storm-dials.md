# The dials of a storm

In [the run with 30,000 nodes](scale.md), a death cost about 7,000 dials, or 12 for each table that held the
node, and the overload outlasted the kills. The real counters do not separate the causes.

**All numbers below are simulated, on 002b823 with temporary counters and switches. None of the reductions is
in the product.** The simulator reproduces both the cost and the overload. bd58a45 and cbb506e do not end it.

## Method

- A temporary scenario with 1,000 nodes, 667 of them dialable, 3,000 preloaded chunks, and 3 uploads and 1 read
  a second. From 0 to 300 s it kills 50 dialable nodes (7.5%) at an even rate, and it ends at 540 s. That is
  twice the real rate, for tables that are smaller: 359 held each killed node, against 581.
- Each caller of `Pinger::ping_node` passed a purpose, and other calls were classified by method. The simulated
  transport counted the dials of nodes by purpose, and by whether the destination had been killed.
- The cost of a death is the count from 0 to 360 s, minus that of the same seed without kills, divided by 50.
- Each result is one run of seed 1, unless it names seed 2.

## Dials per death, without a CPU model

| Purpose | Killed process (dials refused) | Power loss (dials time out) |
|---|---|---|
| Revalidation bursts | **1,078** | 1,063 |
| Retries of evicted peers | 529 | 309 |
| Lookups and refreshes (`FindNodes`) | 390 | 390 |
| Admission | 364 | 449 |
| Confirmation | 359 | 354 |
| Hedges of the confirmation | 0 | **3,017** |
| Repair | 356 | 362 |
| First dial after gossip | 334 | 222 |
| Indirect probes (`DialNode`, `DeliverNonce`) | 299 | 298 |
| Heartbeats without an open connection | 144 | 180 |
| First dial after a failed heartbeat or request | 24 | 128 |
| Record pushes | 0 | 0 |
| All others (fewer nodes run) | -20 | -19 |
| Total | 3,857 | 6,753 |
| Per table that held the node | 10.7 | 19.1 |

The real run killed processes, and its 12 per table is near the 10.7.

- **Bursts are the largest part, and find almost nothing:** 39 of their 53,877 dials went to a dead node.
  `Liveness::run_check` starts three after every failed first dial, also when gossip had already reported the
  death, which is the case in 93% of the tables.
- **Retries do not end.** Their rate is one per node in 8 s, whatever the number of deaths. At 540 s they keep
  a node at 0.41 dials a second, against 0.29 without kills.

## The overload

The `shared-cores` model, 50 nodes on each of 20 cores, applied after the start. Its costs are multiplied by 2
or 3, as a substitute for the larger tables and the real ingest, which the model does not charge for. Every fourth
core is 1.5 times slower still. These factors are chosen, not fitted. "a8cfb26's rule" is a switch that restores
the eviction after gossip, its hedges and the witness's outcome from before bd58a45 and cbb506e.

| Costs | Variant | Mean core busy, 240-300 s / 480-540 s | Cores over 95%, same minutes | Evictions of live peers | Exact member views at the end | Failed uploads |
|---|---|---|---|---|---|---|
| x 2 | no kills | 39% / 40% | 0 / 0 | 0 | 100% | 0 |
| x 2 | a8cfb26's rule | 97% / 88% | 17 / 5 | 7,392 | 85.6% | 43 |
| x 2 | 002b823 | 98% / 82% | 18 / 5 | 8,089 | 86.5% | 31 |
| x 2 | 002b823, seed 2 | 99% / 85% | 18 / 5 | 10,347 | 85.2% | 20 |
| x 2 | 002b823, no slower cores | 69% / 39% | 0 / 0 | 0 | 100% | 0 |
| x 3 | no kills | 59% / 59% | 0 / 0 | 0 | 100% | 0 |
| x 3 | a8cfb26's rule | 100% / 100% | 20 / 20 | 219 | 91.2% | 138 |
| x 3 | 002b823 | 100% / 100% | 20 / 20 | 141 | 91.0% | 179 |

**The overload outlasts the kills under both rules**, for all of the 240 s that were observed. It needs a few
saturated cores to begin: five saturate in the second minute, and the others follow. With equal cores nothing
happens. At x 2 on 002b823, 93% of the last minute's dials go to live nodes:

| Dials to live nodes, 480-540 s | No kills | After the storm |
|---|---|---|
| Heartbeats, first dials, confirmations and hedges | 200 | 17,339 |
| Repair | 2,770 | 8,239 |
| Indirect probes and self-checks (`DialNode`, `DeliverNonce`) | 2,701 | 7,882 |
| Lookups and refreshes | 1,491 | 3,964 |
| Admission | 0 | 3,948 |
| Revalidation bursts | 0 | 1,113 |

So bursts help to start the overload, but do not sustain it. My reading, which no run isolates: a request to a
saturated node times out, which closes its connection and starts a check, and both cost that node further
handshakes. Its eviction then causes gossip, repair and a new admission. Repair sent 2,016 MiB, against 121 MiB
without the CPU model. Dead peers also stay longer: of about 17,950 table entries, 15,269 were evicted by
540 s at x 2, and 11,233 at x 3.

**The checker reports violations in the overload.** At x 2, both rules reached its limit of 100. On 002b823, 78
were chunks sent to a node that is neither member nor standby, and 11 each were of P1 and P4, where a client
counted a signer outside the true group. The real run failed `P1.group` too. No run lost a chunk or failed a read.

## Reductions

| Change | Dials per death | At x 2: mean core busy | Cores over 95% | Evictions of live peers | Exact member views | Failed uploads |
|---|---|---|---|---|---|---|
| None | 3,857 | 98% / 82% | 18 / 5 | 8,089 | 86.5% | 31 |
| A: no burst if gossip had reported the peer | 2,792 (-28%) | 67% / 43% | 0 / 0 | 0 | 100% | 0 |
| A, seed 2 | | 66% / 44% | 0 / 0 | 0 | 100% | 0 |
| B: retry evicted peers every 64 s, not 8 s | 3,398 (-12%) | 98% / 84% | 17 / 5 | 8,695 | 85.2% | 28 |
| C: one refused dial evicts an unmonitored peer after gossip | 3,649 (-5%) | 96% / 85% | 16 / 5 | 7,867 | 85.8% | 40 |
| A, B and C | | 64% / 42% | 0 / 0 | 0 | 100% | 0 |

With A the checker reports no violation, and detection is about as fast: 17,638 evictions by 300 s against
17,670, and after power losses 15,311 against 15,408. There A saves only 10%, as hedges dominate.

**A only adds margin.** At x 2 its slowest core still reaches 95%. At x 3, even A, B and C together leave all 20
cores saturated at 540 s, with 520 evictions of live peers and 166 failed uploads.

## Recommended fix

1. Make change A. It needs one flag in `PeerStatus`, set by gossip and cleared by a successful dial, and one
   condition in `Liveness::run_check`. Run the mass-failure and partition scenarios and the campaign first:
   bursts exist for those, and I ran none of them with A.
2. Keep this storm as a scenario that requires the cores to return to their earlier load.
3. Then remove the feedback, with x 3 as the test. Untried: keep a connection whose request timed out while
   this node is slow, and limit the rate of all of a node's dials. `DialWindow` limits only their concurrency,
   and not for repair or witnesses.
4. Untried: no hedges for an unmonitored peer that gossip has reported, and an exponential backoff for
   retries. B alone would slow the merge after a partition, which I did not measure.

## Unknown

- Whether the real machines had this distribution of purposes. Only the total and the symptoms agree.
- Whether A suffices at 30,000 nodes, and whether the overload ends later than 240 s after the last kill.
- The model charges the caller a whole handshake for a refused or dropped dial, so it overstates the CPU cost of
  dials to dead nodes. It has no cost for payloads or disks, and no whole machine was killed.
