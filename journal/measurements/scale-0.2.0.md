# Release 0.2.0 on real machines

The first CUBIC figures of this release came from commands that were kept nowhere, on dialable nodes only, with `--upload-limit`
in place of the nodes' links. This entry is about making them scenarios, and about the runs since. [The results](results-0.3.0.md) have its final figures.

All hosts were virtual machines in three sites: round trips of 25 ms within a site and of 80, 100 and 160 ms between them,
with 0.2 to 0.5% loss each way. Their network is a tunnel that runs on their own cores. Processors differ by up to a factor of 2.

## A link for each process, on a shared address

| Option | Verdict |
|---|---|
| `--upload-limit` and `--bwlimit` | What the earlier runs did. The program then knows its rate, and no queue builds up. |
| The user-space shaper of one machine | Not tried. It would copy each packet through user space twice more. |
| A network namespace for each process | Not tried. Nodes would bind another address than they advertise. |
| **A group id for each process, source NAT to its own ports, and HTB on two `ifb` devices** | Built. Both directions are classified by port. Connection tracking, the filters and HTB took about 3% of a saturated core. |

The programs select BBR where they may, so a route forces CUBIC; `ss` confirmed it on all of 38 connections. The test bed's
ports lie below the ephemeral range, which had kept 232 of 2,400 nodes from starting.

## What a host can carry

I guessed that 21 cores would carry all clients of `cubic-150` at once, 450 Mbit/s. They carried half of it. At `7096fca`, 150 nodes:

| Offered, Mbit/s | Relayed nodes | Median host busy | Chunks saved per second | `put` at 20; 100 Mbit/s |
|---|---|---|---|---|
| 450 | 50 | 91% | 24 | 65%; 56% |
| 420 | 0 | 98% | 29 | not run to the end |
| 120 | 50 | 62% | 14 | 89.7%; 87.4% |

The tunnel took 54% of a saturated core, and the nodes 30%. Larger hosts help little: between two hosts of 3 cores, plain TCP cost
1.0 core at 56 Mbit/s each way, 1.4 at 197, and ended at 270. So the scenario now has 50 node hosts, and its fastest upload runs before the others.

## The headline runs

Two sets of 53 hosts ran side by side. One ran 0.1.0 twice and then 0.2.0; the other 0.1.0 and then 0.2.0 twice, and once with BBR.
So the releases did not strictly alternate: the new build was late, and I did not leave the machines idle.

- The scenario was sized for 0.2.0. In all three runs, 0.1.0's upload at 300 Mbit/s was still running after 315 s, beside its other transfers, which
  0.2.0 makes afterwards. It saved at most 140 Mbit/s in the run that I examined, on hosts that were mostly idle. Its third behind firewalls holds nothing.
- 0.2.0 at 300 Mbit/s kept the median host 60% busy. The link was full from the first seconds, and the client sent 4.0 to 4.8% more than the file.
- The BBR run had streams and a shortened timeline. Its one read was cut off, and a wallet report came after the ledger had stopped, so three checks
  failed for lack of evidence, and its two slower uploads were not read back. Why BBR lost 7 points at 300 Mbit/s was not isolated.
- The machine time ran out before `cubic-2400`. One run costs about 12 core-hours, and one of `cubic-150` 7.

## The start of one section collapsed

470 nodes on 11 cores, a third relayed, started evenly within 330 s, without load or faults, at `7096fca`:

| Seconds | Nodes started | Median host busy | Dials per second | False evictions in 30 s |
|---|---|---|---|---|
| 90 | 137 | 29% | 340 | 0 |
| 180 | 266 | 70% | 780 | 0 |
| 240 | 350 | 89% | 990 | 0 |
| 330 | 470 | 100% | 1,500 | 700 |
| 450 | 470 | 100% | about 2,700 | about 20,000 |

It was stopped at 490 s, with under 300 nodes active. A join cost about 2.3 dials for each sibling, and a dial 17 packets and 9 ms, half
of that in the nodes. Nearly all evictions followed a handshake's timeout, half of them at a relay.

Joins therefore get dearer as a section fills, and an even start has twice its mean load at the end. The scenarios now start
the four quarters of their nodes in 14, 18, 28 and 40% of the time.

| The same hosts' density, with that schedule within 330 s; then a host goes silent and 8 other nodes die | `462055a` | With paced admissions |
|---|---|---|
| Dials per second at the end of the start | 920 | 760 |
| False evictions by 420 s | 730 | 630 |
| Median host at 420 s | 44% | 52% |
| After the storm | all hosts saturated, and false evictions rose; stopped | saturated for 70 s, then recovered |

In both, one host of about half the median's speed never left 100%, and its nodes were evicted and readmitted without end. An idle node
made 0.8 dials a second, where 0.1.0 had made 0.17. Those were a loop: while any two tables differed, monitors probed the omitted peers again.

## Rehearsals

With that loop fixed, the start lengthened to the full size's 600 s, 39 nodes a core instead of 43, and an MTU of 60,000. Those four
changes were not measured apart, and the start within 330 s has not run again. An MTU of 1,500 would need about as many cores again for the tunnel alone.

| Commit | Scenario, seeds | Result |
|---|---|---|
| `f1cb5c3` | `one-section`: 23, 231; 232 with 31 nodes a core | passed |
| `f1cb5c3` | `two-sections`: 241 | passed |
| `f1cb5c3` | `two-sections`: 24 | **`lookups.exact`**, 1 of 266: a member was still syncing 100 s after its start |
| `39368272` | `one-section`: 23, 231; `two-sections`: 24, 241 | passed |

Between them, `c29ca5e` ended slow admissions after a short overload; the slowest join fell from 137 to 82 s. The first `verify` comes only
80 s after the last start, so that check has little margin. A silent host is the hardest moment: at `f1cb5c3` it took the others to 99% for 30 s.

## A quarter of the full size

The full size needs about 720 core-hours and an hour, which were not left when the rehearsals had passed. `quarter-scale` has its density, timeline
and load per host. It ran at `77ab5f77` on 192 node hosts; the 8 with bootstrap nodes had 2 cores. Each host sent an empty datagram to every other
one each 20 s, which keeps the tunnel's paths open. Nodes registered at their first start. Cards were streams, of which only ranges were read back.

![The run with 7,500 nodes](../images/scale-7500.png)

| Phase | Median host busy; busiest | Cores that the nodes used | Dials per second and node |
|---|---|---|---|
| End of the start | 64%; 100% | 57 | 1.2 |
| Idle | 25%; 66% | 15 | 0.21 |
| Uploads, before the storm | 47%; 88% | 33 | 0.46 |
| The storm's worst 30 s, after a host went silent | 60%; 99% | 46 | 0.79 |
| Twice the uploads | 72%; 100% | 50 | 0.67 |

- **The slowest hosts are the limit**, at well over twice the median's load. The two whose nodes joined late were at 100% then. In the peak, a few nodes were
  missing from single status samples, within the checker's grace period.
- **Most CPU is not the nodes'.** They had under 40% of a host's busy time under load. In the profiles of smaller runs the rest was mostly the tunnel, and a
  joining node spent half of its own time in cryptography and TLS. This run was not profiled.
- **A host was lost about a minute into the start**, before any log had been copied. The record therefore says that its nodes never ran, and the checker counts
  evictions before the first fault. The other 191 hosts' logs name that host in all 643 of them. I left the check as it is: excusing every eviction
  after such a loss would switch it off for the whole run. The record would need each eviction's subject.
- **Relays carried 60 to 100 MiB/s of the 80 GB read's 118**, and almost nothing of the uploads. My guess is that the client's dial budget makes it prefer
  connected relays to dialable holders. That was not isolated.
- The checker followed 2% of the addresses, and took under two minutes.

## The first CUBIC figures

Commit `8d98381`, on virtual machines of one core: 150 nodes on 50, and 2,168 nodes in 16 sections on 120. All are dialable.
A third of them send at 12 Mbit/s and a third at 35. Round trips are 25 to 160 ms, with 0.2 to 0.5% loss each way.
Nothing was tuned on this mix. On 150 nodes, release 0.1.0 ran before and between the three runs, and the three clients ran at the same time.
The larger network took 0.4 to 1.1 Gbit/s from up to ten clients; in its first run, the machines were short of CPU.

| 86 s of link time; goal 90% | 150 nodes | 0.1.0 on 150 nodes | 2,168 nodes |
|---|---|---|---|
| `put` at 20 Mbit/s | **89.6**, 91.0, 91.5 | 73.0, 75.4, 76.7 | **82.5, 86.8, 88.0** |
| `put` at 100 | 90.9, **89.4**, 91.0 | 70.7, 63.3, 75.8 | **85.1, 87.6, 89.8** |
| `put` at 300 | **89.5, 88.5, 88.0** | 31.7, 30.9, 24.5 | **76.1, 87.3, 89.2** |
| `get` at 20 | 93.8, 93.7, 94.0 | 89.5, 86.7, 88.1 | 91.2, 92.8, 92.7 |
| `get` at 100 | 93.3, 91.9, 92.8 | 90.7, 89.1, 91.7 | 90.9, 91.5, 91.3 |
| `get` at 300 | 91.2, 90.1, 90.5 | 82.2, 86.7, 81.3 | 90.9, **88.0, 89.8** |

The first three uploads of a new network, started in the same second, reached **87.1 to 87.8%**. With BBR on the client alone,
one `put` each reached **88.9%** of 20 Mbit/s and **89.6%** of 100.

| Measure | Nodes | Goal | Result | 0.1.0 |
|---|---|---|---|---|
| `put` of 15 minutes at 100 Mbit/s, three at once | 2,168 | 93% | **92.7, 92.8**, 93.0% | |
| `verify --source` of those 11 GB | 2,168 | | 77 s on two cores; the other two were stopped unfinished | |
| 32 MiB at 100 Mbit/s: median; slowest of 16; three series | 2,168 | 6 s; 8 s | **7.0, 7.1, 6.6 s; 21.3, 12.6, 10.3 s** | |
| Slowest of 30 puts at `--bwlimit 20Mbit` while 7.5% of the nodes die | 2,168 | 85% | **83.1%**; median 86.6 | |
| `put` at a `--bwlimit` of 0.52, 1 and 5 Mbit/s; the worst of three at once | 150 | 85% | 92, 88, 93% | failed, 47%, 80% (one run) |
| `get`, likewise | 150 | 85% | 98% each | failed at 0.52 and 1 |
| Added round trip behind a 500 ms queue, p95, at 100 and at 20 Mbit/s | 2,168 | 100 ms | 73-90 ms; **121-132 ms** | |
| Client's CPU per GiB at 300 Mbit/s, with the kernel's: `put`; `get` | 150 | no more | **11.4-12.2 s**; 15.9-16.4 s | 11.0-11.9 s; 15.6-17.4 s |
| Client's peak memory | both | 512 MiB | 451 MiB | 417 MiB |
| CPU of all nodes per saved chunk | 2,168 | 40 ms | **130-165 ms** | |
