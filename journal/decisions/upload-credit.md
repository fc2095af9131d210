# Scheduling uploads by credit

## Problem

With Reno on the nodes, `link-300` saved at 49 to 83% of the link, and the rate fell to a sixth for 40 s at a time. Traces showed that the
backlog of the weakest section held all slots of the client's link, while that section's fiber nodes refused chunks with idle uplinks.
An earlier prototype with three times the leases, a pool of 96 MiB and fast outsiders had gained nothing.

The simulator had hidden it, because its link scenarios have one section and fiber of up to 1 Gbit/s. The scenarios `put-*` have the
test bed's four sections and links. They show the dips (to 79 of 300 Mbit/s) and tails of 20 s, though less deeply than real processes.
They have no parity, process start or catalog, and real runs were 4 to 11 points lower.

## Causes, and what replaced them

| Cause | Change |
|---|---|
| A chunk took a slot before it had a coordinator | `UploadScheduler` gives both at once, from a queue per section |
| A refusal took 2 s, and the client guessed each node's limit | Nodes advertise credit, and refuse at once |
| A relayed holder had one connection to each sender. A fiber node sends each holder 0.27 chunks a second, and a flow needs 4 to 12 s for one, so copies queued and filled the pool. This is a calculation, and the likely reason why the prototype failed | The holder pulls further payloads over its own connections |
| 17 of the pool's 39 MiB were kept for repair, which left uploads 16 | Only 3 MiB of an unused guarantee stay free |
| Standbys started after the majority, which doubled a chunk's time in the pool | All copies start at once if the window has room; otherwise the majority's go first |
| The peak rate, and so every limit, decayed in a stall | It decays only while the link is the bottleneck |
| The flows were bounded at eight segments each. At 2% loss a flow holds seven, so the limit and the rate lowered each other | Up to three times the flows, if a queue is visible or fewer flows have moved less |
| At 300 Mbit/s the input ends only 3.5 s before the last transfer starts, too late for the tail's blocks | The producer announces how many chunks remain |

Several dial-backs per pair would have been the other fix for relayed holders. They need the connection pool, the relays and the frame
format to know flow indexes. A ticket needs none of them, and a node of 0.3.0 rejects it in a way that the sender recognizes.

## Simulated

The slowest upload's share of its link, for seeds 1, 2, 3 and 4, on which the design was also tuned.

| Scenario | Before | The first seven rows above | All changes |
|---|---|---|---|
| `put-300` | 73, 75, 71, 84 | 90, 92, 92 | 93, 94, 93, 93 |
| `put-weak-section` | 68, 79, 73, 72 | 89, 90, 90 | 91, 92, 92, 91 |
| `put-wireless` | 28, 29, 20, 22 | 88, 87, 86 | |
| `put-satellite` | 62, 66, 59, 60 | 66 | 73, 68 |
| `put-storm` | 80, 70, 79, 70 | 87 | |
| `put-evening` | 70, failed, 69, 55 | 69 | 74, failed |
| `put-100` | 93, 93, 92, 93 | | 92, 94 |

Those seven were not measured apart. Single changes after them, in `put-weak-section`, seeds 1 and 2:

| Change | Share | Kept |
|---|---|---|
| None | 88.7, 89.9 | |
| Outsiders have almost no penalty | 87.7, 89.2 | no: they only used up the fiber nodes' credit |
| Other copies get a window of 4 s of the uplink, not 7 | 87.9, 90.4 | no |
| A coordinator has 64 further flows, not 16 | 88.6, 88.2 | 48: the tail's forwarding through fiber fell from 2.9 to 0.7 s at p90 |
| The tail starts 4 s earlier | 88.7, 89.9 | no. The identical runs showed that the end of the input came too late |
| The producer announces its size | 85.3, 92.0 | yes |
| And immediate refusals do not count as overload | 90.8, 92.0 | yes |

Memory for 60 more round trips took `put-satellite` from 66 to 72%.

## Wrong guesses

- **A refusal that is cheap for the link is not free.** It counted as overload, which switched the tail off, and as a failed attempt, whose backoff reached 2.5 s.
- **Letting the flow bound rise with each record of the rate** tripled it on clean links with fair queueing, because the smoothed rate lags. It now compares whole rounds.
- **Outsiders got chunks whose group lacked a majority**, again and again. Excluding them once a member has given a receipt was not enough: in `partitions` one
  `put` sent 2.4 times its size. Members that may not attest store a chunk without a receipt, which a simulated test reproduces. Outsiders are now candidates only until the first handover.
- **A forward to a dead node was abandoned only if an upload waited**, and with immediate refusals none waits. For a silent receiver the test is now the credit. For all receivers, it abandoned copies that nobody waited for.
- **Lending all of repair's share** took one real node to 65 MiB in `link-evening`. A coordinator now holds at most 18 MiB.
- **A pool class for standby copies**, limited by their throughput, did not fix `SlowMember.HasItsMemberCopiesWithinTenMinutes`: 660 s against 600. All 28 admitted copies share
  the downlink and end together, so no signal comes in time. Refusing standby pushes while that class was full did not pass either. Both were removed.
- **The receipts' response had no credit** in all runs above, by an oversight, so the client assumed 2 MiB there. Seeds 11 to 14 below have it.

## Seeds that were not tuned on

Simulated, seeds 11 to 14 or 11 and 12; the slowest upload of each run.

| Scenario | Result | What bounds it | Would QUIC with BBR lift that? |
|---|---|---|---|
| `put-300`; `put-100` | 92 to 93%; 93 to 94% | headers, and 3 s of start and tail | by a point: `put-300-bbr` has 94% |
| `put-wireless` | 89 to 92% | a flow needs 12 s for a chunk | by the tail's seconds |
| `put-storm` | 87, 85% | | it has BBR |
| `put-weak-section` | 92, 92, 87, **77%** | The nodes' memory. At 77%, the two fiber nodes used 13 and 21% of their uplinks: 18 MiB, held for about 12 s until the slowest copy ends, are 1.5 chunks a second. Most slower nodes were 50 to 78% busy | yes, by a shorter hold. So would sending the last copies from disk |
| `put-satellite` | 71 to 74% | About 10 s of round trips before the link is full, and a tail of 15 s. 85% leaves 6 s for both | the tail, but not the start |
| `put-evening` | 64, failed, 63, 69% | A paid chunk whose group loses its majority waits 20 to 35 s for evictions, and nodes fail until 5 s before the link's work ends. In the failed run a section took itself for a minority, as it did before | no |
| `put-short` | medians 6.2 to 6.8 s; slowest 9.9 | 2.9 s of link, 1 s of start, and the slowest flows of two hops | partly |
| `put-slow`, behind 500 ms | 120 ms at p95 | not examined | unknown |
| `overload`; `overload-churn` | 87 to 89%; **63%** of the peak | Under churn, dialable nodes send 4.9 copies per chunk, repair included. Seeds 1 and 2 had 69 and 74% on earlier code | no |

Two runs of seed 1 were stopped early. `put-gigabit` held about 57% after 12 s: a chunk takes over 5 s, and the client's 384 MiB allow 3.2. BBR lifts that: `gigabit` held 95%.
`ten-gigabit-put-nat --nodes 1500`, with BBR everywhere, sent 8.9 Gbit/s in its middle.

## Real processes

An early version, without the last row of causes and the corrections above: one run each, six at once on 32 cores, not read back.
`link-weak-section` reached 81%, `link-100` 89%, `link-wireless` 83 to 86% (40 to 65% before, on a shared machine), `link-evening` 68 and 74%, and `link-short`
took 7.6 s at the median and 7.9 at most. `link-satellite` had 70%, and one upload unfinished after 145 s. No run stalled: the weak section's link carried 284 Mbit/s in the middle.
Sixteen initial flows with a target delay of 45 ms gave 83, 89 and 82 to 86%, and were not kept.

The final design, at `8b52f494`, against `35ee6067`. Three to six scenarios ran at once on 32 otherwise idle cores, with debug logs except in `node-cpu`.
Each cell is one run per seed, cut off 145 s after the upload's start (160 s for the satellite). The new runs passed all checks, and read their uploads back; the old ones read none.

| Scenario, seeds | Before | After | Goal |
|---|---|---|---|
| `link-300`, 505 and 507 | not run | 87.4, 87.6% | 88% |
| `link-weak-section`, 43, 74 and 39 | 43: unfinished | 81.0, 77.7, 83.6% | 85% |
| `link-100`, 501 beside the next row's client, and 508 | 501: 88.6% | 88.5, 87.6% | 90% |
| 20 Mbit/s behind a queue of 500 ms; added round trip at p95 | 87.3%; 105 ms | **77.1%**, with 1.19 times the bytes; 103 ms | 100 ms |
| `link-wireless`, 502 | 75, 78%, unfinished | 86.0, 86.2, 85.7% | 85% |
| `link-satellite`, 506 | not run | 66, 69% | 85% |
| `link-evening`, 504 | 84%, unfinished | 71, 67% | 82% |
| `link-short`, 503: median; slowest | 8.1; 9.4 s | 7.4; 8.5 s | 5; 7 s |
| `node-cpu`: nodes per chunk; client per GiB. Other changes contribute | 283 ms; 21.1 s | 237 ms; 16.7 s | 0.55; 0.65 of that |

The loss behind the deep queue is from one run, and the simulator does not show it. Its cause is not isolated; the new timeout for stalled transfers is the first thing to check.
The weak section's largest node took 61 to 64 MiB, against a bound of 64.

At `03758b45`, `resumed-uploads` passed. `forwarder-failures` and `interrupted-blocks` had no violation, but do not count as passed: their stores were deleted before the
checker ran, so `P1.stored`, and in the former `P3.stores`, were not exercised.

The CPU cost of blocks was not lowered. A tail that is 3 s shorter lost nothing in `put-100`, and up to 3 points in `put-weak-section`.
