# Filling the link under loss-based TCP, and the upload's tail

Release 0.1.0 sized its window so that a transfer took a target duration ([transfer-window.md](transfer-window.md)).
Under Reno or CUBIC a flow's rate follows from its loss and round trip, so the client read an empty link as a full
one. On a slow link it cancelled transfers that were progressing. [transfers.md](../../docs/design/transfers.md) has
the present design.

## The simulator first

A simulated flow now has a congestion window, and a test holds it to the Mathis formula. One check against real
processes under Reno: 32 MiB at 100 Mbit/s took 6.3 s simulated and 6.5 s in the test bed.

## The signal

Only the last option was built; the others were rejected by reasoning or by 0.1.0's measurements.

| Option | Problem |
|---|---|
| A transfer's duration | It measures the flow, not the link. |
| A fixed number of flows | Enough for 300 Mbit/s is a full router queue and minutes per chunk at 1 Mbit/s. |
| Growth while the rate grows | It ends only after it has filled the router's queue. |
| The round trip of the transfers' own connections | It includes the socket's buffer and the node's link. |
| **The least queueing delay of echoes to four nodes, and a bound from the delivered rate** | Fair queueing hides the delay, so there the bound alone decides. |

With a 500 ms queue, a target of 40 ms left other traffic 91 to 95 ms at p95, and 25 ms left it 84 ms. It is 30 ms.

## The tail

Simulated: Reno, 200 nodes on mixed links, a cold client at 100 Mbit/s, no parity. Each row changes one thing. Seconds, and
bytes sent per file byte; the mean of 8 uploads of 32 MiB, and of 2 uploads of 30 s of link time. Differences below
about 0.3 s and 1 s are noise. The commit "Fill the client's link under loss-based TCP, and remove the tail" has the switches.

| Change | 32 MiB | 30 s |
|---|---|---|
| None | 6.3, x1.19 | 35.3 |
| No byte ranges (a get takes 6.6 s instead of 3.8) | 9.2, x2.04 | 39.6 |
| No forwarding while receiving | 7.2, x1.60 | 36.1 |
| No direct copies from the client to members | 7.5; slowest 9.6 | 39.4 |
| A coordinator opens no further flows; up to 16 | 6.3, x1.31; 6.2 | 36.2; 35.6 |
| The client opens up to 8 flows, not 4 | 6.1 | 35.6 |
| **Coordinators chosen by forwarding time alone, not also by the client's path (kept)** | 6.3 | 34.5 |
| Members do not report their forwarding time | 6.3 | 35.5 |
| A connected node of the section always coordinates | 6.9, x1.43 | 36.0 |
| The tail is the last 3, 5 or **8 s (kept)** | | 36.3, 35.3, 34.6 |
| Copies start after 0.2 or 0.8 s, not 0.4 | 6.0, 6.4 | 36.6, 36.1 |
| 12 initial transfers, not 8 | 6.2 | 36.0 |
| Blocks of 128 KiB, not 64 | 6.6 | |

## Overload

The first version failed `overload`: its worst 30 s had 71% of the peak. The simulated `overload` has 100 uplinks of 5 Mbit/s and
1,740 MiB to save. The mean of two seeds:

| Change | Goodput in the overload, Mbit/s | Duplicates, MiB | Left to repair, MiB |
|---|---|---|---|
| None | 68 | 444 | 574 |
| Coordinators admit 2 MiB less | 66 | 195 | 479 |
| A client waits 30 s longer before a second coordinator | 69 | 171 | 600 |
| A forward is never abandoned, so a hung member blocks a pool | 71 | 429 | 89 |
| It is abandoned after four times the usual duration | 71 | 188 | 104 |
| **And a client of which a quarter of the offers is refused waits longer and has no tail** | 71 | 56 | 100 |

Real processes then still had only 76%. Their mean was no lower than that of 0.1.0, but the peak was higher, because coordinators left
1.3 GB of copies to repair. A congested coordinator now admits less and abandons nothing. The scenario had meanwhile got half as many
clients again, so the 79 to 81% that followed do not isolate that change.

## A coordinator in the group or in the section

On 2,168 real nodes with CUBIC, with three builds of the client; one run each unless a cell says otherwise.

| Coordinator | 43 s at 300 Mbit/s | 86 s at 300 | 86 s at 100 | 32 MiB, median |
|---|---|---|---|---|
| Always a member | 79.3%, x1.05 | 87.7% | | |
| Preferably a connected node of the section | 81.0%, x1.10 | | 89.7% | 6.6 s of 5 |
| **A member until dials are scarce** | 79.8%, x1.05 | 87.3, 89.2% | 87.6, 89.8% | 6.7 s of 7 |

No difference exceeds the variation between runs. An outsider costs volunteers one more copy, so members remain the
default, and outsiders help where the NAT table is the limit. All those nodes were dialable. With 50 of 150 relayed, six simulated uploads of 86 s took
97.5 to 112.6 s, and 94.2 to 115.4 s if outsiders were candidates for every group with a relayed member. That was not kept.

## Wrong guesses

- Choosing coordinators by path should have mattered most. On a full link, the transfer mostly measures the client's own queue.
- Further flows while the link was full wasted 17% of the bytes. They now need an empty queue.
- A larger initial pool on the nodes cut the retries from 73 to 3, and gained no time.
- One attempt waited for its coordinator for the whole retry budget. With nodes restarting, it then waited for a
  group that no longer existed: 6 of 8 variations of `SucceedsWhileNodesAreKilledAndRestarted` failed.
- Over loopback on a loaded machine, direct copies added up to 60% to the bytes sent. A round trip under 10 ms now disables them.
- An idle network of 0.1.0 could share the 120 machines, for runs in turn. It took a third of each core, and the puts fell to 60%.
  Those runs were discarded. A sampler that forked for each node then disturbed the next ones. Of 2,400 nodes, 232 did not run; the one examined had found its port taken.
- A fast flow takes all blocks of a silent one. That cut the median time to the first byte from 1.49 to 1.28 s, but the p99 rose from 2.1 to 2.8 s;
  lookups changed between the two runs too. Its first version lost a block that a failed flow held twice, and reads hung in 7% of the simulator's seeds.
