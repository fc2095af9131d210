# Climbing to 5,000 real nodes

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

## The steps

| Step | Cores for nodes | Result |
|---|---|---|
| 1,000 nodes on one shared machine | what other work left of 32 | Abandoned. At a load of over 500, 164 nodes were active after 222 s. |
| 1,000 on 20 machines | 20 | Collapse; with the window, too slow. |
| 1,000 on 20 | 40 | Passed. |
| 5,000 on 100 | 200 | All joined, p99 185 s. Failed under load. |
| 5,000 on 135 | 270 | The figures of docs/scale.md. Two checks failed. |
| 30,000 | | Not run: it needs about 1,600 cores. |

On 100 machines, five gigabit clients offered over 600 chunks/s and got 382, with over half of the
machines above 95% CPU. Every upload was saved, every byte that was read was right, each sampled chunk
had one payment, and repair ended after 145 s. But dozens of nodes on the slowest few machines failed
their own self-check and withdrew, 76 of 2,570 lookups lacked such a node, healthy peers were evicted,
two sampled copies went to the eighth node, and 325 nodes were not fully active at some time after
their first 120 s. Repair fetched 12.1 GB, more than the killed nodes held (10.6 GB), presumably to
complete forwards that had failed.

The last run differs in the number of machines, in later code, and in its plan: a random third had left
machines with 27 to over 40 dialable nodes, so the planner now gives each the same share. The withdrawal
is not fixed, and happened to one node. A possible fix is to disbelieve "dropped" while the dial window
is shrunk. It would also keep a distant node from ever noticing a closed firewall, and no machine time
was left to try it.

## Faults of the test bed

- On 100 machines, one client machine was still hashing a 12 GiB read when the ledger stopped, which
  failed its wallet report and its final read. Wallets are now reported first.
- Hashing an 80 GB stream during the setup would have held all machines idle, and nothing used that hash.
- The traffic plot added a tunnel's device to those below it, and showed three times the traffic.
- One reader gets about 115 MB/s, so the 80 GB file is read as eight ranges. I guessed 400 MB/s for an
  8-core machine and set the timeout from that. It got 240 MB/s with half of its CPU idle, and the read
  ended at 70 GB. The machine's tunnel is the suspect: four readers on four other machines got 110 to
  123 MB/s each in the same minute. The timeout was not changed afterwards.

## The client's dial budget

Reading the code before the runs showed a limit that 300 nodes cannot: with 256 connections among 20,000
nodes, 6% of the groups have a connected member, so a budget of 25 dials a second caps a client near 25
chunks a second. That cap was calculated, never measured. `--nat-entries` lifts it where the router
allows, and relays remove it. With the default budget and relays, a client saved at 125 MB/s among 3,333
dialable nodes.

## Against the simulator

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

- The start is slower because real machines were 95% busy. Simulated computation takes no time.
- Repair ends sooner because a killed process refuses dials at once, and no link is limited.
- Repair moves more because all real data was uploaded during the storm, so repair also completed the
  chunks whose forward met a dead or busy node; over half of it ran around the ingest peak. The
  simulator preloads most of its chunks.

The simulator was not changed. Its one gap that hid a fault is the missing queue for CPU and handshakes,
so a result of it says nothing about overloaded processors.

The ledger used two thirds of a core at the peak of 662 payments a second.
