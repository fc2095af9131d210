# The dials of a storm

In [the run with 30,000 nodes](../measurements/scale.md), a death cost about 7,000 dials, or 12 for each table that held the
node, and the overload outlasted the kills. The real counters do not separate the causes.

**All numbers below are simulated.** The diagnosis used 002b823 with temporary counters and switches. The
simulator reproduces both the cost and the overload; bd58a45 and cbb506e did not end it. [The fix](#the-fix)
follows the diagnosis. [storm-repair.md](storm-repair.md) and [slow-nodes.md](slow-nodes.md) have the changes to
replication and the client.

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

## The fix

The x 3 storm became the scenario `shared-core-storm`. Its cores are 66% busy before the kills, and the slow
quarter 88 to 97%; the real machines were at 67%, and 82% at the 90th percentile. A temporary counter gave the
evictions of live peers and the cost by request type. Each cell is one run, of seed 1 unless it lists several.
Replication and the client changed during this work, so only rows that say so isolate one change.

| Step | Nodes, costs | Live peers evicted | Mean core in the storm; after it | Repair |
|---|---|---|---|---|
| Before, with refused dials no longer charged a handshake | 1,000, x 2 | 10,244 | | |
| 1. Change A; no probes or hedges after gossip; the overload flag | 1,000, x 3 | 4,226 | 96%; 100% | over 120 s |
| 2. A timeout keeps an acknowledged connection | 500, x 3 | 1,166 | 87%; 81% | over 120 s |
| 3. An overloaded node's heartbeats are rarer (with the fix of the older weakness below) | 500, x 3 | **0** | 74%; 61% | 16 s |
| 3, with replication's fewer comparisons | 500, x 3 | 10 | 71%; 51% | 2 s |
| The same, 7% slower | 500, x 3.2, 3 seeds | 1,473; 2,537; 2,384 | 82-87%; 56-63% | over 120 s |
| 4. No dial while the kernel has acknowledged the heartbeat | the same | 711; 1,576; 1,930 | 79-83%; 55-58% | 94 s, or over 120 |
| 5. Few dials after a stalled heartbeat dial, and a model correction | the same | 0; 201; 30 | 75-76%; 54-55% | 2-41 s |
| 6. The gossip about a stalled peer is delayed (alone against 5) | the same, seeds 2 and 3 | 22; 14 | 75-76%; 54-55% | 22-37 s |
| 6 | 1,000, x 3, 2 seeds | 2,863; 89 | 80-85%; 52-63% | 106 s, or over 120 |
| 7. The flag is held for 2 minutes; the passive side waits 72 s | the same | 1; 12 | 74%; 51% | 15-18 s |
| 6 | 500, x 3.9 | 2,060 | 95%; 83% | over 120 s |
| 7 | the same | **0** | 78%; 64% | 1 s |
| 8. Overloaded peers are revalidated again (alone against 7) | 1,000, x 3, 4 seeds | 30; 6; 3; 0 | 74-75%; 50-52% | 10-16 s |
| 9. A heartbeat that needs a dial starts at 39 s and replaces the first dial (alone against 8) | the same | **0; 0; 0; 0** | 73-74%; 51-52% | 10-16 s |

The second run with 30,000 real nodes had step 7.

- **I first looked for dials to remove, and that was the smaller part.** A saturated core recovers only if its
  load falls with its delay. Heartbeats were half of that load and did not fall; each late one became several
  handshakes instead. Steps 3 and 7 make them elastic.
- **The passive side of a heartbeat pair has no outbound connection.** When the active side was 5 s late, all its
  passive partners dialled it at once, which made it 30 s late. Nearly all first evictions came from them.
- **The flag oscillated.** Shedding lowered the latency, the flag fell, and the peers were back on short timeouts
  when the load returned. Holding it was part of the largest single gain.
- **Gossip multiplied a false eviction by ten or more**: at step 5 and x 3.9, 1,984 of 2,564 were by nodes that had only
  heard of it.
- The model correction in step 5: the simulated listener had served dials whose callers had given up, which the
  real one drops. It is not measured apart from the product's change.

What failed:

| Attempt | Result |
|---|---|
| Ignore all late answers of flagged peers in the own latency | When all links slowed together, some nodes never flagged themselves, and one was evicted. They are ignored only while other answers are prompt. |
| No hedges after any stalled handshake, or after an acknowledged heartbeat | Evictions in the test with 15% packet loss. A co-holder keeps its hedges after a single stall. |
| Ignore gossip about a flagged co-holder | Removed in step 7: the passive side would find its death only after 72 s. |
| Step 7 skipped the revalidation of overloaded co-holders, and by overloaded nodes | A node that stayed slow, became undialable and did not withdraw stayed in the tables. I found that by reading; step 8 has its test. |
| Step 5 dropped the hedges after a stalled heartbeat dial | The test with 15% loss passed, but by chance: 40 seeds had 17 evictions, and 46 with step 9. With the hedges restored they have 1, and step 9 still evicts nobody in the storm. A test now runs 20 seeds. |
| A unit test of the dials per death | 15 per holder against 18 without change A, too close to the noise of 60 nodes. The scenario at 500 nodes runs in the tests instead. |

One existing test failed on the way and showed an older weakness. A node with round trips of 0.4 s counts as delayed
after a few dials, and then made three more before each eviction, over 60 s in all. It now skips them once another node
confirms the failure.

Not built: a backoff for the retries of evicted peers, which are refused dials of two packets, and a lazier refill
of neighborhoods, which is the largest remaining cost of routing in a storm. Monitoring fewer co-holders would
lower the idle cost too, but makes the 60 s depend on gossip.

## Healing after a partition

On a saturated machine, `partitions` failed at 7e5af0a: 21 s after the partition, four quotes still omitted two nodes
from the other side. Evicted peers were retried one at a time, and each dead one among them ended the retries for 8 s.
I simulated 200 routers, a quarter of them cut off for 70 s, during which 10 died. The share of exact groups, for two seeds:

| After the partition | 15 s | 30 s | 60 s |
|---|---|---|---|
| af68efc | 20%; 17% | 45%; 48% | 100%; 99% |
| 7e5af0a | 12%; 15% | 65%; 71% | 99%; 99% |
| **Each answer starts three more retries** | 91%; 95% | 100%; 99% | 100%; 100% |
| The same with 200 ms on every link | 7%; 9% | 9%; 10% | 31%; 34% |

So the weakness was older than the overload rules. Retrying the whole log after one answer was rejected: every restart
of a node would cost each of its peers up to 256 dials. On slow links the dial window of two is the limit, and the change
gains nothing. There af68efc stayed near 68% throughout, apparently because its nodes had not finished their evictions.

## Nodes on long paths

`slow-nodes-fail` gives a quarter of the nodes round trips of 1 to 1.6 s, and found two faults at 7e5af0a.

- Such nodes took 79 s to over 229 s to withdraw after their port closed. I had made an overloaded node's self-checks
  four times rarer, and a node with slow pings discards every report of a timeout. Self-checks have their usual interval
  again, and "slow" is now relative to the node's shortest ping.
- None of them finished its join in 350 s, because the dial window takes their path for a queue. A threshold of 1.5 times
  the shortest dial still gave 201 s among 120 simulated routers, against the scenario's 120 s, and would have changed the
  start that the large run had just tested. It is not in the product, and **the scenario still fails**.

## Unknown

- A core whose load stays far above its capacity still loses nodes. At step 8, with one core 1.6 times slower than
  the slow ones, 3,443 entries were evicted, and the checker found signers outside the true group: it counts a node
  as a member that has been silent for a minute.
- The scenario compares the number of evictions with that of dead peers' entries. Pruning removes a few of those, so
  it can miss about 15 false evictions.
- The model has no cost for payloads or disks, and kills no whole machine.
