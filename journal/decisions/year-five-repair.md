# Repair at year five

## The problem

By a fluid model, the storm of 1,500 takes 33 minutes to repair once the mean node has 2.4 TB. The same model advised an eighth copy, 8,192 slots, 112 fetches, and one band per
6 Mbit/s of downlink. But it had no nodes over 64 bands.

## The model with disks up to 16 TiB

Eight copies; minutes, as the median and maximum of five seeds. Each row differs from the first in one value.

| Slots | Fetches | Mbit/s per band | Median | Maximum |
|---|---|---|---|---|
| 4,096 | 64 | 4 | 2.9 | 12.3 |
| 1,024 | | | 5.0 | 12.3 |
| 2,048 | | | 3.8 | 11.4 |
| 8,192 | | | 3.1 | 11.4 |
| | 28 | | 8.0 | 30.3 |
| | 112 | | 2.8 | 7.1 |
| | | 6 | 2.6 | 5.2 |
| | | no limit | 3.6 | 16.2 |

I expected the slots to set the maximum. It is the largest nodes' fetches. So their number now follows the bands, up to 203, and a node of the default weight needs no more memory.
**4,096 slots** do as well as 8,192, with half the lists. **4 Mbit/s** lets a gigabit link carry 16 TB, where 6 would stop at 11.

## The simulator

`year-five`, with the production code before hole punching and kept connections. One run each.

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Missing replicas | 189,910 | 756,435 | 271,472 | 490,576 |
| Bound for all of them, s | 130 | 206 | 108 | 118 |
| **Repair after the last failure, s** | 115 | 150 | 85 | 130 |

Each sent 1.01 times the missing bytes, 2 to 3% of them through relays. In seed 2 the section repaired a steady 2,300 chunks a second, a third of its uplinks, and all nodes finished together.

With 1,024 slots (`year-five-upgraded`, seed 1, later code) it takes 225 s. The last node has 10 bands, and its downlink is full throughout.

**At first not run to the end:** seeds 5 to 10 (seed 5 has 907,608 missing replicas), and `year-five-night`. A seed took 14 to 40 CPU-minutes.
To shorten them, the worst section is sought only among the 8 that lose the most weight.

A profile had 38% in listing a slot's positions, once for each of five scopes, with 16 searches for a large node. The scopes now share one list, and a node's positions come from one walk of its tree. That gain was not measured by itself.

## The extra copy must not delay the others

Raising the count assigns a seventh more to every node: days of transfers.

| Option | Verdict |
|---|---|
| It is part of the share, like the other standbys | By the code, its lists are read as urgently as a member's, its chunks fill the queue, and a node that restarts waits for all of them. |
| The same, and the receiver defers what is not urgent | It must read all lists first, and remember for each range whether a failure makes it urgent. |
| **Owed, but listed as a refill** | Refills already wait for room and block no band. A promotion moves the chunk to a member's list, which its holders announce. |

Such lists are not symmetric, so each upload would have had them read again. A node therefore skips a list whose chunks equal those of its own opposite list for that peer.

## All ten seeds

With hole punching and kept connections, one run each:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Missing replicas, thousands | 190 | 756 | 271 | 491 | 908 | 221 | 324 | 960 | 140 | 242 |
| Bound for all of them, s | 130 | 206 | 108 | 118 | 209 | 130 | 95 | 396 | 67 | 85 |
| **Repair after the last failure, s** | 120 | 130 | 90 | 115 | 170 | 100 | 85 | 185 | 95 | 110 |

Each sent at most 1.02 times the missing bytes, and took 6 to 25 minutes and up to 4 GB.

| Scenario | Seed | Missing replicas | Bound, s | Repair, s |
|---|---|---|---|---|
| `year-five-upgraded` | 2 | 754,429 | 268 | 160 |
| `year-five-night` | 1 | 1,015,165 | 388 | 495 |
| `year-five-night-nine` | 1 | 150,448 | 219 | 155 |

During the storm, a third of the CPU went to the fetcher's search of its queue, which walked a tree and read each need. The queue is now a vector with a hash of each need's sources.
Seed 3 fell from 679 to 473 s, but together with the allocator settings of `make`, which the first run lacked.

## Open

The simulator's index costs no time. A real node with 256 bands and 16.5 million chunks reads 51 MiB of it for each failure, which is 33 s at 100 requests a second.
A section loses a node every 20 s or so, so unless that index is cached, such a node repairs minutes later than simulated.
