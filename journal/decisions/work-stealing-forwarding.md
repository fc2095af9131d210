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
- **A chunk's forwarding did not get shorter under load.** The median of 0.9 s had been that of forwarding during the transfer. A copy over four kept Reno flows still takes 2.3 s, and a dsl coordinator needs 6 s for its majority.
