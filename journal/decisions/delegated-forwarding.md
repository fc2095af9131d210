# Every holder's uplink forwards

## Problem

With a third of the nodes relayed, `overload` failed P5: 30 of 32 uploads outlasted the run. Only dialable nodes
coordinate, and a coordinator sent all six copies. So dialable nodes sent 4.6 of their 5 Mbit/s, and relayed ones 2.6,
much of that through relays, which sent it again. The peak was 80 of a nominal 125 Mbit/s.

Each node must send a seventh of six copies per chunk that it holds. Relayed nodes then send two of the six, and can
reach only dialable ones. Headers and acknowledgements leave about 115 Mbit/s.

## Options

| Option | Verdict |
|---|---|
| Clients use relayed coordinators too | Each such chunk costs a relay one copy, and one more for each relayed holder. Measured below. |
| A chain or a fixed tree | Each chunk is as slow as its slowest node: [forwarding.md](forwarding.md). |
| Holders claim the remaining copies when their uplink is free | The best balance, but a reservation and two more requests per copy. Not built. |
| **A star whose waiting copies are delegated** | Nothing changes while the coordinator's uplink has room. |

A node keeps 3.5 s of its peak send rate in flight, at least three chunks, and queues the rest. A receiver's answer says how many copies
it could start soon, and the coordinator gives it queued ones. Relayed receivers go first, because they are the idle ones.
The coordinator trusts no delegate: it then sends its own `StoreChunk`, which a receiver that has the chunk answers without reading the payload.

## Runs

`larkspur-sim run overload`, seed 1. Each row adds to the one above. Copies are per saved chunk.

| Change | All uploads, s | Worst 30 s, of the peak | Copies by dialable; relayed nodes; through relays | Duplicates; repair, MiB |
|---|---|---|---|---|
| No window | 324 | 77% | 5.64; 0.76; 0.45 | 67; 97 |
| A window of 3 chunks, delegation, 4 admitted chunks | 277 | 73% | 4.80; 1.84; 0.36 | 660; 2,297 |
| Repair waits 30 s for a queued copy, a forward waits for a running repair, 3 admitted chunks | 265 | 79% | 4.52; 1.80; 0.34 | 4; 90 |
| No relayed coordinator while an overloaded network takes other chunks | 261 | 90% | 4.27; 1.74; 0 | 1; 35 |
| A window of 4 chunks | 257 | 91% | 4.41; 1.62; 0 | 2; 64 |
| The window grows while the node sends under half of its peak | 273 | 91% | 4.49; 1.54; 0 | 3; 76 |

These rows kept 5 s of the peak in flight. The last change was against dead receivers, which could hold a whole window for 16 s.
Another seed gave it 86%, so differences of a few points are noise.

Not kept, each against the row with a window of 3 that it varied: a window of 2 with a longer queue at delegates (298 s, 73% against 265 s, 79%),
relayed standbys before all dialable members (268 s, 79%), and 2 admitted chunks (298 s, 88% against 261 s, 90%).

Real processes, one run each of `overload`:

| | Before, on a shared machine | With a window of 4, alone on 8 cores |
|---|---|---|
| Checks | P3 and P5 fail | all pass |
| The last upload ends | after the run's 360 s | 319 s |
| Peak, Mbit/s; worst 30 s | 80; 53% | 104; 86% |
| Bytes through relays, of those stored | 9.1% | 0.15% |
| Failed forwards; duplicates, MiB | 705; 121 | 167; 11 |
| The largest node, MiB | 43.5 | 39.4 |

Later runs, each alone on 8 cores: the worst 30 s, and when the last chunk was saved.

| Window | `overload` | `overload-disks` | 21 clients, no relayed nodes | `link-100` |
|---|---|---|---|---|
| It grows below half of the peak | fails P3 and P5; relayed nodes send 0.2 Mbit/s | fails, 78% | fails, 75%, on a shared machine | |
| It grows only while below an eighth; nothing is abandoned on a busy uplink | 84%, 349 s; fails, as P3 is undecided for one chunk | 81%, 347 s | 83%, 290 s | 90.3% |
| **And 3.5 s and 3 chunks instead of 5 s and 4** | 89.6%, 320 s | 81%, 333 s | 89.4%, 296 s | 90.1% |

`link-300` put 60% and 62% of its link with the last two. It was not run without a window, so that cause is not excluded.
With the second, on a shared machine, `overload-churn` failed with 65%, while repair sent 1.2 GB.

## What remains

The windows have 93 to 100 Mbit/s for 160 s. The peak is the start of the surge, when the queues fill with copies
of chunks that are already saved. The lowest windows are the last ones, in which half of the uploads end. Dialable nodes send 4.4 Mbit/s
without headers, and relayed ones 3.6: a coordinator starts three copies itself before any receiver can take one.

In `overload-disks`, a fifteenth of the nodes stop storing and so stop forwarding, and repair takes another 5% of the uplinks. That bounds
the goodput at about 89% of the earlier one.

## Wrong guesses

- The simulator's send rate is smooth, so it passed the growing window. A real rate counts bytes when the socket takes them. One low sample
  enlarged the window, which emptied the queue, without which it never shrank. Nothing was delegated any more.
- The queue alone should have helped. But hinted handoff and anti-entropy took a queued copy for a lost one, and sent a seventh of all copies, often twice.
- The remaining dip, 90 s into the surge, looked like a queue that drains. A trace showed that chunks which had been refused for 45 s
  all moved to relayed coordinators at once.
- A run on a machine with 16 GiB fell to zero goodput. The stores are in memory and need 19 GB, so the kernel was killing processes.

## The window on fast uplinks

A window of 3.5 s of the peak rate cannot grow while one lossy flow needs longer than that for a chunk. Now it also covers 15 s of the rate beyond 1.25 MB/s,
which leaves the slow uplinks of `overload` as they were. One run each of `link-300`, on a machine that builds saturated, so none is valid:

| Window | Rate in the middle, MB/s of 37.5 | Whole put |
|---|---|---|
| `bcfdc73`: in effect none | 33 to 34 | stopped after 45 s |
| `3936827`: 3.5 s | 23 | 55% |
| `5fcf7cb`: with the 15 s | 30 to 35 | 64% |

So the window caused the low rate, but the last run lost most of its gain in a tail of 30 s at 4.5 MB/s, with idle cores. Its cause is not isolated;
dsl nodes that now take too many copies are the first thing to check. Flows under about 2.3 Mbit/s still do not start the growth without a burst.
The headline runs at `203e590` preceded both windows.
