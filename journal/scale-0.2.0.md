# Release 0.2.0 on real machines

The first CUBIC figures of this release came from commands that were kept nowhere, on dialable nodes only, with `--upload-limit`
in place of the nodes' links. This entry is about making them scenarios, and about the runs since. [Results](../docs/results.md) has the current figures.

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
