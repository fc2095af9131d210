# Climbing to 30,000 real nodes

All figures are from real processes on virtual machines, one run each. The plan was 1,000 processes on
one machine, then 20, 100 and 600 machines of one core and 50 nodes.

## The first real start collapsed

Loopback networks and the simulator had always started cleanly. The wrong guess was that a join costs
its handshakes at the benchmark's 0.9 ms per side, so that a core has room for 50 nodes. On these
machines a dial cost about 4 ms of node CPU for both sides, and the nodes got 40% of the core: the
tunnel took over 20%, and steal time 16%. The profile was flat; OpenSSL had 24% of it.

Saturation should only have made the start slow. Instead, on one of 20 machines:

| Seconds | Table entries | Evictions, all of healthy peers | Dials per second | Active nodes of 33 |
|---|---|---|---|---|
| 96 | 3,406 | 4 | 110 | 6 |
| 134 | 3,964 | 156 | 120 | 9 |
| 204 | 2,512 | 2,372 | 210 | 9 |
| 310 | 1,349 | 4,124 | 200 | 9 |

A node ran up to 56 dials and 16 position lookups at once on about 1% of a core. Its handshakes
queued past their timeouts, so the work was wasted. Failed dials evicted peers, the gossip of each
eviction made its other holders dial, and the emptier tables caused more lookups. The load no longer
depended on the joins, and nothing suggested a recovery. A network of 320 nodes on 8 such machines
collapsed too, and its uploads did not finish.

| Option | Verdict |
|---|---|
| Longer timeouts | Not tried. They already scale with the ping latency, and the queue would grow to fill them. |
| Cheaper handshakes | Not tried. Halving OpenSSL's share gains about a fifth, and only moves the cliff. |
| An adaptive limit in the transport | Rejected by reading: a call's timeout runs while it waits for a slot, so it would cancel handshakes halfway. |
| **An adaptive window in routing** | Built. The timeout starts once the slot is held. |

`DialWindow` grows by one for a dial that is answered within 1 s, shrinks by a fifth for a slower one,
and also bounds the concurrent position lookups. A timeout counts only while other answers are slow
too, or a storm of dead peers would shrink the window when it is needed. The same 20 machines, with the
window and a higher scheduling priority for the 8 bootstrap nodes (not measured apart):

| At about 210 s, on the same machine | Table entries | Evictions | Dials so far |
|---|---|---|---|
| Before | 2,385, falling | 2,599 | 26,008 |
| After | 7,403, rising | 1 | 10,669 |

That removed the collapse, but not the shortage. After 400 s, 27 of 33 nodes were still syncing, and
the machine made 55 dials a second. With two cores, the sampled machine had all nodes active at 152 s,
without an eviction. The window's cost: a node whose round trips exceed a third of a second joins with
two dials at a time, although it has CPU to spare.

The first regression test gave one simulated node a 5 KB/s uplink, and the second gave 100 nodes 4 to
32 KB/s. Both passed without the fix, with equal join times: the simulator has no queue for handshakes.
The test that stayed checks the pacing on a long path (38 admissions in one second without the window,
at most 12 with it).

## Up to 5,000 nodes, on two cores per machine

| Step | Cores for nodes | Result |
|---|---|---|
| 1,000 nodes on one shared machine | a loaded 32-core machine | Abandoned. At a load of over 500, 164 nodes were active after 222 s. |
| 1,000 on 20 machines | 20 | Collapse; with the window, too slow. |
| 1,000 on 20 | 40 | Passed. |
| 5,000 on 100 | 200 | All joined, p99 185 s. Failed under load. |
| 5,000 on 135 (ac36adf) | 270 | p99 75 s. Saved 80 GB at 99% of 1 Gbit/s, with `--nat-entries`, in a storm. Two checks failed: the read-back timed out, and one node was falsely `unreachable`. |

On 100 machines, five gigabit clients offered over 600 chunks/s and got 382, with over half of the
machines above 95% CPU. Every upload was saved, every byte that was read was right, each sampled chunk
had one payment, and repair ended after 145 s. But dozens of nodes on the slowest few machines failed
their own self-check and withdrew, 76 of 2,570 lookups lacked such a node, healthy peers were evicted,
two sampled copies went to the eighth node, and 325 nodes were not fully active at some time after
their first 120 s. Repair fetched 12.1 GB, more than the killed nodes held (10.6 GB), presumably to
complete forwards that had failed.

The last run differs in the number of machines, in later code, and in its plan: a random third had left
machines with 27 to over 40 dialable nodes, so the planner now gives each the same share. The withdrawal
still happened to one node; [starved-nodes.md](../decisions/starved-nodes.md) has its fix.

I concluded that 30,000 nodes need 1,600 cores. That was wrong: it scaled the cores with the nodes,
but the ingest that had filled them is the same 630 chunks/s at any size.

## Back to one core

On one core, the question was the cost of a join and of an idle node. Each rehearsal had 1,000 nodes on
20 machines, started within 400 s. [join-cost.md](join-cost.md) describes the changes.

| Code | Start | Dials per dialable node | Idle: median machine busy | Checker |
|---|---|---|---|---|
| 8ab8165 | still saturated at 530 s; 25 of one machine's 33 dialable nodes said `unreachable` | over 850, rising | | abandoned |
| 3d6b98c, cheaper handshakes | p99 54 s | about 700 | 32% | one false eviction |
| the changes of fd4a174, fewer dials | p99 46 s | about 540 by 400 s | 26% | passed |

- I suspected the test bed's sampling. Its Python took 0.5 to 1.2% of the core, so I left it alone.
- An idle machine spent 9 to 10% on its nodes, 14% on the tunnel and 5% on the platform's memory monitor.
  A packet cost about 150 us, so packets mattered more than the nodes' own CPU.
- My first packet counts came from the kernel's TCP counters. They included the tunnel's own segments,
  and were over twice too high.
- 1.2 chunks/s per machine raised the second row to 47-68% busy. The full size needs 0.93.

With this code, 1,000 nodes also passed on the one shared machine (`scale-1000-light`, 26d2096).

## 10,000 nodes on 256 machines

I skipped the step of 100 machines. Beyond 256, the machines' virtual network opens its tunnels on demand, and that was
the larger unknown. Each machine therefore sent an empty datagram to every other one each 22 s; no run
was made without that. The start took 380 s, about 1.6 times the full size's join work per core and second.
The code was 26d2096.

| Seconds | Machines busy: p50 / p90 | Over 95%, of 248 | Fully active, of 6,667 | Evictions |
|---|---|---|---|---|
| 120 | 65 / 96% | 26 | 1,623 | 0 |
| 360, end of the start | 96 / 100% | 127 | 5,020 | 14 |
| 480 | 52 / 100% | 41 | 6,344 | 3,393 |
| 540, before any fault | 48 / 78% | 19 | 6,571 | 9,231 |
| 660, storm at 221 chunks/s | 80 / 98% | 36 | 6,624 | 49,214 |

The network survived it, with no false `unreachable`, wrong byte or failed upload, and a p99 of 267 s.
But a few slow machines never left saturation, and 27 nodes never became fully active. Seven checks
failed: `liveness.evictions`, `.active` and `.healthy_peers`, `lookups.exact` (63 of 1,290),
`P3.repair_120_s` (39 of 743), `P3.destinations` (10 of 5,266) and `P1.retrievable`. The last was my
timeout again: a reader with default options got about 40 MB/s.

| Option for the full size | Verdict |
|---|---|
| Drop the slowest machines, or give them fewer nodes | Rejected. A machine's early cost per byte correlated with its later load at only 0.3 to 0.6. |
| 8 positions per node | Rejected: it would halve the cost, but not test the default. |
| 250 machines of 3 cores | Not tried. It starts sooner, but nothing showed a lower cost per node. |
| **A start within 840 s, on as many machines as the budget allowed** | Chosen: 674. |

## The first run of 30,000 nodes

It ran a8cfb26 on 674 machines. I would have stopped it if a quarter of the machines had been saturated at
600 s; 3% of a sample were. The start (p99 89 s) and the idle cost (27.7 MiB and 0.30% of a core) were as
planned, and the storm failed. [The comparison](#the-second-run-of-30000-nodes) has its checks.

| Seconds | Phase | Median machine busy | Over 95%, of about 666 | Dials per second and dialable node, since the row above | Evictions so far |
|---|---|---|---|---|---|
| 840 | last start | 78% | 107 | | 4 |
| 960 | all 20,000 fully active | 40% | 0 | 0.5 | 4 |
| 1,050 | idle | 39% | 0 | 0.2 | 4 |
| 1,110 | 690 chunks/s | 67% | 5 | 0.5 | 4 |
| 1,260 | 264 killed | 91% | 229 | 1.1 | 140,517 |
| 1,440 | 778 killed | 100% | 504 | 2.1 | 454,033 |
| 1,740 | all 1,507 killed | 100% | 506 | 2.0 | 845,053 |
| 1,950 | uploads end | 99% | 442 | 2.0 | 1,061,146 |
| 2,100 | | 97% | 330 | 2.2 | 1,282,856 |

**I predicted 72% for the storm, and was wrong.** I scaled the 10,000-node storm by its rate of kills. It
had lasted only 95 s, and its load was still rising. I had also seen its slow machines stay saturated, and
took that for a leftover of the start. And all the work on cost had gone into the join and the idle node.
I had not measured what a death costs, and no rehearsal on 20 machines had a storm.

A death cost about 7,000 dials in the first two minutes, beyond the rate under load, or 12 for each table
that held the node. Candidates are the confirmation with its hedges, the dials after gossip, the three extra
revalidations after each failed dial, the retries of evicted peers and the admission of replacements. The
counters do not separate them. 1,507 nodes in about 581 tables each explain 876,000 evictions, so some
400,000 were of live peers. 158,399 forwards failed, and repair moved more (181 GB) than the killed nodes
had held (105 GB).

The two gigabit uploads suffered most, and one kept 25% of its rate; the median upload kept 78%. My guess is
that a gigabit client's memory bounds its window, so its rate follows a chunk's latency. Default options
were not the cause: with them an upload ran at 108 to 111 MiB/s before the storm, and got further than the
one with `--nat-entries`.

## Where the first storm's CPU went

The median machine in that record, with 30 dialable nodes:

| Phase | Busy | Of that, the node processes | Dials per second | Copies stored per second |
|---|---|---|---|---|
| Idle | 39% | 9.5% | 7 | 0 |
| End of the start | 74% | 28% | 48 | 0 |
| 690 chunks/s | 68% | 20% | 15 | 7.0 |
| Storm, second half | 99% | 31% | 59 | 3.5 |
| After the uploads | 96% | 32% | 69 | 0 |

- **The nodes got less than a third of a saturated core.** By these rows a dial with its call costs a machine
  about 8.5 ms for both ends, and a stored copy 30 ms.
- **The worst machines were slow beforehand.** A machine's load at 690 chunks/s was 11 + 1.3 times its idle load,
  which ranged from 24 to 58% (p1 to p99). Five of the seven whose nodes withdrew were among the 16 busiest
  before the first kill.
- **Their overload fed on repair.** They received 5.8 MB/s, 5.3 of it by repair, against 0.15 on the median
  machine, and sent almost nothing. They held under 4 GB of chunks and 1.3 GB of memory, so nothing was full.
- **Routing alone kept the cores busy.** With the uploads over, 98% of the nodes dialled 1.0 to 4.3 times a second.

`storm-one-core` repeats the full size's load per machine on 23 machines, for 6 core-hours. Its profile on
af68efc, on one machine:

| Phase | Packets sent per second | Nodes | Tunnel, with its proxy and kernel thread | The platform's memory monitor |
|---|---|---|---|---|
| 7 copies per second | 680 | 17% | 23% | 4% |
| Storm | 880 | 31% | 30% | 5% |

I expected a hot spot, and there was none. OpenSSL had 33% of the nodes' CPU, the kernel 24%, the C library
(mostly `malloc`) 20% and the project's own code 15%, no function of it over 0.6%. There were no listen
overflows, at most 1% of I/O wait, and 0.4% retransmissions. A transfer of 1 MiB took about 24 packets and 16
acknowledgements, against a floor of 18 and 9. So only fewer messages could help much.

| Option | Verdict |
|---|---|
| Fewer dials and comparisons; tolerance of slow nodes | Built: [storm-dials.md](../decisions/storm-dials.md), [storm-repair.md](../decisions/storm-repair.md), [slow-nodes.md](../decisions/slow-nodes.md) |
| Keep a connection whose peer is only slow | Built: [transport-limits.md](../decisions/transport-limits.md#a-timeout-on-a-slow-peer) |
| No TLS work for a refused or abandoned dial; a vector for the listener's connections | Built, not measured apart. A quarter of the storm's dials were refused, and the list took 0.6% of the nodes' CPU. |
| `MSG_MORE`, for full segments | Not tried: it saves about 5 packets per MiB, and a held tail can stall for 200 ms. |
| Another allocator | Not tried: an idle node is within 2 MiB of its memory goal. |
| Cheaper sampling | Not built: the test bed's Python took at most 1.5% of a core. |
| The tunnel's priority; the memory monitor | Left alone: they are the platform's, and the tunnel already goes first. |

The scenario passed before and after the changes, because 23 machines have a cheaper tunnel than 674 (30%
busy when idle, against 39%). For the second run a busy loop made up for that with 16% of each core, and
more on four machines. It kept two of them at 100%, but yielded under contention, so that overload was mild.

| `storm-one-core`, one run each | af68efc | 955693d, with the busy loop |
|---|---|---|
| Dials per second and node: under load; the storm's mean | 0.46; 1.15 | 0.36; 0.75 |
| Median machine busy: under load; the storm's highest 30 s | 51%; 65% | 62%; 71% |
| Failed forwards | 80 | 57 |

A profile of 1,000 nodes on the one shared machine was useless: started within 60 s, they overloaded it.

## The second run of 30,000 nodes

The same scenario at 301635c, on 668 machines. [scale-0.1.0.md](scale-0.1.0.md) has the results.

| Seconds | Phase | Median machine busy | Over 95%, of 660 | Dials per second and dialable node, since the row above | Evictions so far |
|---|---|---|---|---|---|
| 840 | last start | 71% | 67 | | 1 |
| 1,050 | idle | 38% | 0 | 0.3 | 1 |
| 1,110 | 690 chunks/s | 63% | 2 | 0.4 | 1 |
| 1,260 | 266 killed | 79% | 41 | 0.8 | 139,813 |
| 1,440 | 782 killed | 72% | 16 | 1.1 | 425,592 |
| 1,740 | all 1,513 killed; uploads end | 60% | 1 | 1.0 | 864,098 |
| 1,800 | | 40% | 0 | 0.4 | 870,274 |
| 2,100 | | 40% | 0 | 0.4 | 870,284 |

1,513 nodes in about 575 tables each account for about that many evictions. Many changes landed together, so the
differences below belong to none of them alone.

| | First run | Second run |
|---|---|---|
| Dials per death, beyond the rate under load | 7,000 | 4,100 |
| Chunks saved per second in the storm, median | 361 | 686 |
| Slowest upload's share of its earlier rate | 25% | 97% |
| The two 80 GB files | 25 and 28 GiB in 892 s | saved in 647 and 664 s, and read back |
| Failed forwards; repair bytes | 158,399; 181 GB | 6,910; 13 GB |
| Whole groups, after the last kill | not within 411 s | 41 s |
| `P1.group` violations | 4 of 2,696 | 0 of 4,566 |
| `P3.repair_120_s`; `P3.standbys`; `P3.destinations` | 132; 7; 61 | 0; 0; 0 |
| Uploads unfinished, of 58 | 6 | 0 |
| Inexact lookups, of 4,644 | 91 | 0 |
| Sampled co-holders evicted alive | 69 of 3,516 | 0 of 3,262 |
| `liveness.active` violations | 264, most in the storm | 31, all in the start |
| Evictions in the start | 4 | 1 |
| Idle nodes over 0.5% of a core | 198 | 96 |

**The start is now the weak phase.** The machine with 15 of the 31 late nodes was at 100% for the first ten
minutes, a fifth of that steal time, although it was not saturated in the storm. Nothing was changed for the
start, and why these five machines were slow then is unknown.

**The second run did not repeat the first one's worst overload**, so it does not show that a machine that stays far
above its capacity keeps its nodes. In simulation it does not; see [storm-dials.md](../decisions/storm-dials.md#unknown).

My mistakes in running it:

- I allowed 55 s for the hosts to get their command and finish their setup. One needed 55.6 s and had to be resumed.
- I collected the first logs 5 s after the end, to save machine time. One host had not yet copied its final log.
- Both runs lost machines within about a minute of the end. Copies of the logs from a few minutes earlier saved this
  run's record of the storm; the first run's copy was from before it.
## Faults of the test bed

- On 100 machines, one client machine was still hashing a 12 GiB read when the ledger stopped, which
  failed its wallet report and its final read. Wallets are now reported first.
- Hashing an 80 GB stream during the setup would have held all machines idle, and nothing used that hash.
- The traffic plot added a tunnel's device to those below it, and showed three times the traffic.
- One reader gets about 115 MB/s, so the 80 GB file is read as eight ranges. I guessed 400 MB/s for an
  8-core machine and set the timeout from that. It got 240 MB/s with half of its CPU idle, and the read
  ended at 70 GB. The machine's tunnel is the suspect: four readers on four other machines got 110 to
  123 MB/s each in the same minute. Ranges now go to all client machines, which find the
  link in the uploader's catalog. Their account reports took 20 s of the reads' time, and now run beside them.
- A lost machine takes its log with it, and makes a run invalid. One of 685 was lost near the end of the
  largest run; ten sampled tables dropped its nodes at 2,100 s. A copy of its log from 1,140 s gave their ids.

## The client's dial budget

Reading the code before the runs showed a limit that 300 nodes cannot: with 256 connections among 20,000
nodes, 6% of the groups have a connected member, so a budget of 25 dials a second caps a client near 25
chunks a second. That cap was calculated, never measured. `--nat-entries` lifts it where the router
allows, and relays remove it. With the default budget and relays, a client saved at 125 MB/s among 3,333
dialable nodes.

## Reading 80 GB back

Earlier read-backs of an 80 GB file ended at their timeout. `large-file` tests only that file, on 1,000 nodes
with CPU to spare (the median machine was 35% busy while nodes were killed), and gives 32 readers on 4 machines 460 s.
Its one run, at 002b823, was valid and passed: on 68 machines, it saved the file in 642 s, and all 32 ranges matched.

- The 8 readers of a machine finished together, after 61, 93, 96 and 125 s: 20 to 41 MB/s each. Those
  machines were 73 to 88% busy, which includes the test bed's hashing.
- The uploader used 589 s of CPU in 642 s, and reported no delay.
- The checker followed 3,796 chunks. None lacked a group member later than 13 s after the last kill, at a
  sampling interval of 40 s. It saw no repair copy among them, so this run says little about repair.
- The run had no added delay or loss and no idle period, so it does not replace the storm or idle figures.

## Against the simulator

| 30,000 nodes | Predicted | First run | Second run |
|---|---|---|---|
| Peers per table | 581 | 581 | 581 |
| Dials per dialable node in the start | about 1,200, extrapolated with the CPU model | 1,240 by 900 s, idle dials included | 1,180 |
| Idle dials per second | 0.25, among 1,000 | 0.22 | 0.17 |
| Saturation of one core in the start | with 600 s; 900 s advised | a sixth of the machines at the end of 840 s | a tenth |
| Exact lookups before; after the storm | all; all | all; 96% | all; all |
| Whole groups, after the last drop | 52 s | not within 411 s | within 41 s |
| Repair bytes per missing byte | 1.00 | 1.09 | 1.03 |
| Repair bytes / replicas on the dropped nodes | 3.6% | 172% | 9.6% |

The CPU model of [join-cost.md](join-cost.md) was added because of these runs, and it predicted the start
well. The storm's predictions come from `make sim-storm` at ae64ef1, where computation takes no time and the
ingest is a tenth, so they missed the first run's overload. The simulator was then corrected: `shared-core-storm`
kills nodes on shared cores, reproduced that overload with 500 to 1,000 nodes, and predicted that the changes
end it, as they did. Its costs are chosen and not fitted, and it has not run at the full size.

The run with 5,000 nodes had CPU to spare, and older timers:

| Measure | Simulated, 3,000 | Real, 5,000 | Simulated, 30,000 |
|---|---|---|---|
| Peers per table | 456 | 483 | 581 |
| Idle dials per second | 0.35 | 0.33 | 0.36 |
| Idle outbound connections | 88 | 92 (half of 183) | 91 |
| Idle bytes sent per second | 2,524 with headers | 1,362 without | 2,567 with headers |
| Exact lookups | all | all | all |
| All in the final state, after the last start | 11 s | 60 s for all but two | 14 s |
| Whole groups, after the last drop | 41 s | within 13 s | 52 s |
| Repair bytes / replicas on the dropped nodes | 3.9% | 11.8% | 3.6% |

Simulated values are means and real ones medians. Counts that the protocol determines agree within a few
percent, and the traffic figures differ in what they count. The rest has likely causes, none of them
isolated by a run:

- The start is slower because real machines were 95% busy. Simulated computation then took no time.
- Repair ends sooner because a killed process refuses dials at once, and no link is limited.
- Repair moves more because all real data was uploaded during the storm, so repair also completed the
  chunks whose forward met a dead or busy node; over half of it ran around the ingest peak. The
  simulator preloads most of its chunks.
