# Forwarding at the uplink's rate

## Problem

Saturated nodes left 40% of their uplinks idle, an upload of 5 MiB beside them starved, and a gigabit `put` among 150 nodes got 39% of its link.
The new simulator scenarios reproduce the test bed's figures within two points, so most options were compared there.
**Figures are simulated, and one run of seed 1, unless they say otherwise.** A share is of the uplinks' bound, and counts stored bytes over seven.

| Release 0.4.0 | Test bed | Simulator | Where the time went |
|---|---|---|---|
| `saturation-6x` | 60% | 61% | Three flows did not fill an uplink: dialable ones were 75% busy, and relayed ones 58% |
| `saturation-mixed` | 55% | 55% | Relayed fiber nodes sent 8% of what they could. A coordinator started all six copies before any holder could take one |
| 3 GB at 1 Gbit/s on 150 nodes | 39% | 38; 48% with seed 2 | Forwarding took 1.0 s at the median and 12 s at p99. A coordinator held each chunk until its slowest copy ended |

## Design

[forwarding.md](../../docs/design/forwarding.md) describes it. A copy is bound to a sender only when that sender's window has room (late binding), instead of by a count that
the receiver reported once. Credit follows the backlog, instead of the memory that recent chunks held. Queued copies wait on the disk.

| Option | Verdict |
|---|---|
| Larger constants: six flows and five chunks | 72% in one invalid run of `saturation-6x`. It gives relayed fiber nodes no work |
| Relayed coordinators | Each such chunk costs a relay one copy. Not needed once relayed holders take copies |
| A window that follows the queueing delay | The fewest flows, but it needs echo requests and sees nothing behind fair queueing. Not built |
| More memory | The bound of 64 MiB stays |
| Admission by the age of an offer | One node admits a chunk every 8 s, so it serves whoever waits at most nodes. Not built |
| **Admission by a rank that the client states** | As in core-stateless fair queueing |

## Each change

Each row adds to the one above. The window is W, and the queue beyond it Q.

| Change | `saturation-6x` | `saturation-mixed` | Dialable; relayed fiber busy |
|---|---|---|---|
| Release 0.4.0 | 61% | 55% | 84; 8% |
| Late binding, critical copies first, credit by backlog. W = 3.5 s + 3 MiB, Q = 10 s + 12 MiB | 79% | 61% | 72; 41% |
| The client's rank | 79% | 62% | 73; 47% |
| W = 5 s + 3 MiB | 83% | 68% | 83; 49% |
| Up to four flows for a copy on a fast uplink | | 75% | 96; 59% |
| Dialable senders postpone by 20 s instead of 8, Q = 14 s + 12 MiB, and smaller idle reserves in the pool | 83% | 78% | 97; 68% |
| Q = 15 s or 12 MiB, and slow senders leave copies to faster holders | 80%, with Q alone | 77% | 93; 73% |
| W = 4 s + 3 MiB, Q = 22 s, and postponing by 30 s | | 80% | 95; 82% |

The rank took Jain's index in `saturation-6x` from 0.50 to 0.90, and to between 0.83 and 0.87 in the later rows. The upload of 5 MiB took 28 to 60 s, against a fair 31 s, with and without it.

Not kept:

| Change | Result |
|---|---|
| No new connections from a full uplink of 50 Mbit/s, with one flow for each copy | 54% instead of 68% in `saturation-mixed` |
| W = 7 s with one flow for each copy | 63%: the pool binds, and repair makes 2% of the copies |
| W = 2.5 s with four flows | 67% instead of 75% |
| Two flows for regular copies and six for critical ones | equal to four and four |
| Q = 14 s + 12 MiB on slow uplinks too | 3 points more in `saturation-6x`, but `overload-churn` saves at 117% of the capacity while that queue fills, and then has 50% of that peak |
| W = 4 s + 4 MiB and Q = 12 MiB on slow uplinks | On the test bed, `overload` failed with 77% of its peak. Its goodput of about 102 Mbit/s was higher than before, but the queues filled at 124 |
| W = 4 s + 3 MiB and Q = 9 MiB | 75% in `saturation-6x` |

## Wrong guesses

- **The gigabit upload did not gain from the first version**: 40 and 48%. Its client was short of memory, and therefore marked 92% of the copies as urgent. Those hold four members' pools at the client's pace,
  and 28% of them got `busy`. With more memory, the last third of the file was still urgent, and the rate fell from 650 to 250 Mbit/s when that began. A loaded coordinator now ignores the mark.
- **The pool's exception for a second client** would have admitted without bound, because a chunk now leaves its class on arrival. It applies only while the backlog has room.
- **A chunk's forwarding did not get shorter under load.** The earlier median of 1.0 s was mostly that of forwarding during the transfer. A copy over four kept Reno flows still takes 2.3 s, and a dsl coordinator needs 6 s for its majority.
- **The first fix of that exception was not enough.** It still ignored memory, and `test_busy_node_stays_within_its_memory` failed with 66.6 MiB. The table below has the steps.

## Memory

The largest node of that test, in MiB, on overloaded cores. The bound is 64.

| Version | Runs |
|---|---|
| The earlier forwarding | 61.4 |
| The new one | 66.6 |
| Uploads take at most 20 MiB, the margin is 9 MiB instead of 5, and the pool's minimum 22 instead of 27 | 64.4, 67.4, 66.2 |
| The 20 MiB, and the exception only while under 2 MiB are being forwarded | 67.3, 63.6, 66.6 |
| That, with the margin and the minimum; with one flow for each copy; with both | 62.8; 63.0; 59.8 |
| **That, with the margin and the minimum, and several flows only while the pool has room** | 58.4, 60.4, 60.7 |
| The same, but several flows also on a full pool | 62.4, 59.7, 67.6 |

**The kept version gives up most of the gain on fast uplinks.** On the test bed `saturation-mixed` has 59% instead of 72%, with the new client too, and its largest node takes only 54 MiB.
The upload of 5 MiB takes 28 s. Simulated with seed 3 and the new client, `saturation-mixed` has 64%, and `saturation-6x` 71% with Jain's index at 0.94; `put-gigabit-150` has 51% with seed 1.
The changes were not measured apart. The likely cause is that queued chunks keep the 20 MiB full, so that few copies get several flows. Charging those flows' buffers to the pool would allow them safely.

## Real processes

One valid run each on one machine, with Reno and an MTU of 1,500, except that `overload` has its own settings. **All preceded the changes of the last section**, which leave a busy node up to 5 MiB less.
These shares count saved chunks. Repair made under 1% of the copies in the two saturation runs. No node exceeded 59 MiB.

| Run | Version | 0.4.0 | Result |
|---|---|---|---|
| `saturation-mixed` | W = 5 s + 3 MiB, Q = 14 s + 12 MiB, four flows | 55% | 65% |
| `saturation-mixed`, with the client of 0.4.0 | W = 4 s + 4 MiB, Q = 20 s, three flows | 55% | **72%**. The median relayed fiber node was 70% busy. The upload of 5 MiB took 37 s, against a fair 4 |
| `saturation-6x`, without its failures | the final W and Q | 60% | **78%**. The upload of 5 MiB took 65 s, against a fair 32. Jain's index was 0.76, as before. A restore of 48 MiB took 18 s under the load, and 8 s before it |
| `gigabit-150`, with an early version of the new client | as the first row | 40%; 51% in the middle | 44%; **78%** in the middle. The last 8% of the bytes took 21 s. Forwarding took 2.5 s at the median, and 12 s at p99 |
| `overload` | Q = 12 MiB; the final 10 MiB | passes | **`P5.goodput` fails, with 77; 75% of the peak.** All other checks pass |

Simulated with half of the nodes undialable and seed 2, on which nothing was tuned: `saturation-6x-half` went from 51 to 65%, and `saturation-mixed-half` from 41 to 62%.
Dialable uplinks are then over 90% busy, since only they reach relayed holders.

## What stands in the way

- **`overload`.** Goodput is about 100 Mbit/s, where 0.4.0 had 93 to 100. But when the surge begins, the time to a majority jumps: 15 s save 72 Mbit/s, and the next 15 s save 133. That makes a peak of 122, against a worst window of 91.
  A shorter queue did not lower the peak. The next things to try are a window of 3 MiB + 3 s on slow uplinks, and no overshoot for critical copies. The simulator passes with 83%, so it cannot decide this.
- **Fairness.** A client of 2 Mbit/s has few offers waiting, so the room mostly appears at nodes where only a fast client waits. It gets 0.8 Mbit/s of a fair 1.3. A node could keep part of its credit for low ranks.
- **A small upload** waits for critical copies that share a slow uplink with about six other flows, in each of its successive steps.
- **A node whose relays have all died** is active again after 7 to 23 s in the new scenario `dead-relays`: 16 nodes, two seeds, unchanged code. So that does not reproduce the 160 s of one node at full size.
