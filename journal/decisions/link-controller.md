# One controller for each direction

## Problem

A gigabit `put` got 69% of its link on 1,000 nodes, and 44% on 30,000, while the nodes were idle. Five bounds (flows, memory, the lead, quotes, and a cap of 448)
each followed the rate that they permitted. Memory grew only above 1.2 Gbit/s, which 384 MiB prevented, and among slow nodes the flows stayed at 2.
No log timed the stages, so the product first got `stages` and `bottleneck`.

Simulated figures have 1,000 nodes with the test bed's links, a third of them undialable, Reno, and 3 GB at 1 Gbit/s. They omit parity, the manifest, the catalog and the start of the process,
and are 5 to 9 points above real ones. Two files on one network differ by up to 3 points, so smaller differences say nothing.

## What each change gains

| Simulated, one run each | Whole, % | Steady, % |
|---|---|---|
| The old bounds: 384 MiB and 512 connections | 74.0 | 86.1 |
| 4,096 connections alone, which leave 332 MiB for chunks | 63.9 | 68.7 |
| Memory that follows the link alone, with 512 connections | 83.6 | 96.0 |
| **Both**, for two files | 83.8, 81.6 | 96.0 |
| Both, on a machine with 2 GB, for half the bytes | 29.2 | 31.6 |
| Both, at 10 Gbit/s for 10 GB | 31.2 | 55.2 |

**At 1 Gbit/s, the gain is the memory.** A larger constant gives the same there. The controller adds that memory follows any link and machine, and that no other window has a fixed point.
A steady 96% is the link's limit. The rest is 1.3 s at the start and 2 to 3 s in the tail; see [upload-by-section.md](upload-by-section.md).

At 10 Gbit/s the nodes bind: 1,000 of them must forward six times that rate, and a chunk's forwarding takes 3 s, or 14 s at the 99th percentile. An earlier version, with cut-through for more of the chunks, had a steady 65%, and sent a third more bytes.

With 64 sections, 9 GB at 2.5 Gbit/s got 83.7%, and a steady 97%.

## On one machine

These have real processes, time dilation, and bytes read back. Each is one run of 3 GB at 1 Gbit/s. The steady rate is omitted, because it counts receipts, which catch up in the tail and then exceed the link's rate.

| | Nodes | Whole, % | Peak, MiB |
|---|---|---|---|
| `f9b22bd3` | 1,000 | 66.9 | |
| The controller, with `--nat-entries 28800` and the old nodes | 1,000 | 74.4 | 885 |
| With an early version of the new tail; invalid, with 3.5% late packets | 1,000 | 70.9 | 880 |
| **With the new tail, default options and the old forwarding** | 1,000 | **76.7** | 831 |
| `f9b22bd3` | 150 | 40.0 | |
| The new client, and a development build of the new forwarding | 150 | 56.0 | 863 |

**The goals of 84 and 75% are missed.** In the second run the link was full for 25.4 of 32.2 s, which is all that the file needs. The start took 1.6 s, the last chunks 4 s, and the catalog's record 1 s, where the goal leaves 3.1 s for all three.
These times are fixed, so by calculation 20 GB would get 91%. On 150 nodes the nodes bind at about 820 Mbit/s, and the last tenth of the chunks takes 10 s.

## Probing without a visible queue

Sixty slow nodes and one slow link behind fair queueing look alike until the number of flows changes. The controller compares two rounds, and doubles the flows while the rate follows.

- **Doubling at once was wrong.** A flow lasts for its chunk, so on a link of 2 MiB/s a useless probe had 45 unsaved chunks paid instead of 32, and an older job's chunk took 28 s instead of under 20. A probe without evidence now adds a quarter.
- A gain of 7% then counted as evidence, and noise often gave that. The first probe now needs a nearly proportional gain.
- An upload's bytes count when a socket takes them, in bursts. Its rounds therefore last for half a chunk per flow.

## What did not help

| Simulated, against 83.0 and 83.9% | Whole, % | |
|---|---|---|
| 32 first flows instead of 8 for a large upload | 83.0 | The start is 0.1 s shorter, but a slow link pays for 147 chunks in advance. Removed |
| A target delay of 15 ms | 84.4 | Within the noise |
| Cut-through for all chunks while memory binds | the same | It no longer triggers there, and on 150 nodes it filled their pools. Removed |

The first rule for a small machine subtracted the whole deficit from the chunks, which left 76 MiB on 2 GB, and 17% of a gigabit. They now shrink in proportion, to 142 MiB.
Memory first fell with the peak rate, within 15 s. In a disturbed real run that lowered it from 736 to 575 MiB, which lowered the rate again. It now decays within minutes.

## Not built: dropping a payload at the handover

A chunk spends about half of its time in memory on forwarding. With 6 s of the rate the link is full anyway, so this would gain only on machines below 8 GB, and at most a factor of 2.
It needs a second read of a card after each failure, a check that the file has not changed, and another path for streams and parity.
