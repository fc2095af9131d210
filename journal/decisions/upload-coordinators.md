# Coordinators when a third of the nodes are relayed

With relayed nodes, `link-100` fell from 89.8 to 84.1%, the client sent 8% more than the file, and 32 MiB took a median of 7.7 s.
[upload-tail.md](upload-tail.md) has the earlier design, and [results.md](../../docs/results.md) the present figures.

## What the traces showed

Real puts logged each step of each chunk, and the log was joined with the nodes' true links.

1. **The choice was blind.** A node of 5 Mbit/s coordinated although members of 260 to 382 were there. A forward's duration
   measures the path's loss as much as the uplink. With relayed nodes a group has 3.3 candidates, not 5.
2. **Fast nodes refused chunks**, each after 2 s. Their pool started at 3 MiB and grew only when chunks left it, 10 s later.
   One lossy receiver that held a chunk for 12 s cut it to 2. The refused chunk then went to a slow or relayed member.
3. **A fifth of the groups need a relayed member** for their majority. It has one connection, so further flows cannot help it.
   Such chunks ended up to 2 s after the others.
4. The catalog's record took 1.2 s when one packet was lost, because the copy budget was spent. It now always goes to all members.

## What each change gains

Simulated: Reno, 150 nodes, 25 s of link time at 100 Mbit/s, the mean of four puts. Each row undoes one change. Below 0.5 s is noise.

| | Seconds | Retries |
|---|---|---|
| All changes; without relayed nodes | 29.4; 29.5 | 8; 4 |
| Standbys do not coordinate | 30.0 | 11 |
| The reported sending rate is ignored | 29.8 | 9 |
| Chunks that need a relayed member keep their order | 30.1 | 9 |
| The pool ignores the sending rate | 29.4 | 24 |
| The client also counts its own transfer's time | 30.5 | 8 |

Outsiders would offer more fast nodes than standbys do, but cost a copy. The measurement at registration is skipped on test networks,
so the test bed's nodes start without a rate. With exact rates, 32 MiB took 6.2 s instead of 6.5.

## What did not shorten 32 MiB

| Mean seconds | Simulated, 8 to 12 puts | Real, CUBIC, 9 or 10 puts |
|---|---|---|
| Unchanged | 6.6 | 6.9 |
| Free slots go to lagging transfers although the link is full | 6.9 | |
| The last 12 chunks get copies before their coordinator has them | 6.5 | 7.0, and 8% more bytes |
| That, with copies after 0.16 s | | 6.9 |
| That, with every flow paced | | 7.3 |
| That, with fewer further flows; with up to 8 | 6.5; 6.7 | |

None was kept. The link needs 2.9 s, the start 1 s and the record 0.3 s. The remaining 2.8 s are loss-limited flows that drain, over two
paths in series. Without relayed nodes the simulator gains only 0.3 s, so several dial-backs per node were not built.

## A deep queue

Simulated at 20 Mbit/s behind 500 ms: the queue's p95, and the share without parity.

| | ms | % |
|---|---|---|
| Unchanged | 277 | 90.8 |
| The limit falls up to four times as fast | 216 | 89.2 |
| **Two pending blocks per flow** | 120 | 91.3 |

The number of flows was the wrong lever: a single slow start fills the queue. On real processes the client's probes saw 93 ms, and 86 ms
with one block, which cost 3 points. The pacing starts only once a queue of 150 ms was seen, so an upload's first seconds still overshoot.

## Slow links

At 0.5 Mbit/s the client kept 8 transfers and 7 further flows for 17 s, and nodes ended the starved ones. The initial limit now lasts
half a second. 8 MiB reached 81% under CUBIC, where parity and headers leave 85%. The 66% before it overlapped the network's start.
16 MiB under Reno did not gain: 78%, against 80%. Its trace still had ten further flows within two seconds, and four of six transfers
were ended. With no further flows on a link that one fills, it reached 84%.

## Absent nodes

With 70% of the nodes away, four puts sent 1.37 to 1.89 times their size. Each retry raised the copy budget, a relay read payloads that its target
refused, and nodes that knew they were no holders accepted chunks in transit. The last also failed seed 8091 of `clock-skew`.
With all three changed, one run had 1.26 to 1.53 and passed, but the next had up to 1.77 and failed. Retries still went to groups that could not
give a majority. A circuit breaker now admits one such transfer in 4 s while nothing gets saved: 1.26 to 1.32.

## Slow groups at 1 Gbit/s

In `slow-third` a chunk spent 1.6 s on quotes, 1.0 s in transfer and 1.5 s on receipts, but 384 MiB allow 3.2 s in all. More memory would pass
the 512 MiB limit, and standard input cannot be read again. So a chunk whose quotes are late while memory idles the link takes its next variant.
The two uploads went from 61 and 76% to 98 and 99%.

## Ten gigabits with the default NAT table

Further flows evicted coordinators from the 256 connections: only 101 were in use, at 1.3 Gbit/s. Transfers now share connections once there are
192 of them and dials are scarce. That also took 1 Gbit/s under CUBIC from 49 to 59% for 20 s, together with the other changes of that day.
On 4,000 nodes that start without a known rate, 80 GB reached 3.7 Gbit/s, and 5.5 on 1,500 that know their uplinks.
The 8 Gbit/s of the first ten seconds of a trial were a false lead: the burst of dials was not yet spent. Under CUBIC the rate stayed between 0.3 and 0.9 Gbit/s for 750 s:
224 flows of 3 Mbit/s are the bound.

## BBR and the storm: open

With BBR everywhere, a real put at 300 Mbit/s held only 83% in its steady state. In `speed-storm`, which uses BBR, the 30 puts reached 60 to 81%
and 71 to 81%, with 70 to 98% of the CPUs busy. A guess: BBR's standing queue, or a late probe, lowers the limit until gaps idle the link.
With the limit held at 2 s of the rate or more, one run reached 80 to 86%, but it had more idle CPU, and its one traced client stayed
above that floor. So the floor was not kept. Alternating runs on a quiet machine would decide it.

## The simulator against real processes

Reno, seconds for an equal number of chunks. The simulator has no process start, manifest or catalog, and faster fiber.

| | 32 MiB at 100 Mbit/s | 1 GiB at 100 | 205 MiB at 20 | 50 MiB at 5 | 16 MiB at 1 | 16 MiB at 0.5 |
|---|---|---|---|---|---|---|
| Simulated | 6.5 | 94.3 | 95.2 | 93.6 | 155 | 306 |
| Real | 7.0 | 95.1 | 98.0 | 97.3 | 157 | 318 |

The last four real figures are from one run on a shared machine. The simulator is 1 to 7% too fast. It did not show the starved flows at 0.5 Mbit/s,
nor the loss under BBR.

## The storm

With saturated CPUs, the slowest put of `speed-storm` reached 60 and 71%. A floor on the transfer limit of 2 s of the delivered rate seemed to help.
Both then ran in turn on 32 otherwise idle cores, cut to 180 s and one final read. The first run of each outlasted the benchmark's timeout and gave no figure.

| At `3936827` | Slowest put, % | Median, % |
|---|---|---|
| Without the floor | 80.5, 80.9 | 86.6, 86.3 |
| With it | 82.6, 74.0 | 87.2, 85.3 |

The floor gains nothing, and was dropped.
