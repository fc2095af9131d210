# A failure detector that busy nodes can run

## Problem

With 590 real nodes on saturated cores there were 1,123 evictions of live peers. The detector had 15 boolean fields, one for each
earlier bug, and no test reproduced those evictions.

The missing ingredient was failed calls: a busy node's transfers time out, and each makes it check that peer. The workload of
`BusyNodeTest.ChurnOnSaturatedCoresEvictsNoLivePeer` adds one such check per node in 20 s, to 120 routers on three cores, a quarter of which
restart or lose power. All figures are simulated. They count evictions of nodes that ran throughout, summed over 6 seeds. A handshake costs
the stated time, and twice that on one core. One seed often supplies most of a sum, so differences under a factor of two are noise.

## Steps

| Variant | 10 ms | 14 ms | 20 ms |
|---|---|---|---|
| Release 0.3.0 | 826 | 1,348 | 958 |
| A. A stall evicts only if confirmed; under load only monitors with a connection report one; saturation is a probe of 12 s | 281 | 582 | 751 |
| B. A, and an overloaded node always pings its monitors | 281 | 498 | 586 |
| B, and siblings spread their probes over 80 ms per sibling (not kept) | 247 | 538 | 470 |
| B, and a dial of 8 s is saturation, as in 0.3.0 (not kept) | 55 | 201 | 125 |
| B, and a node announces a lag of 8 s | 26 | 24 | 10 |
| B, and a disputed report is saturation | 4 | 22 | 195 |
| B, and both | 4 | 4 | 0 |
| Final: saturation also needs a delay that the node has measured, and the three changes for stopped nodes below | 61 | 13 | 332 |
| Final, but three overloaded peers replace that measurement (not kept) | 59 | 2 | 292 |
| Final, but saturation sheds two rings (not kept) | 5 | 26 | 227 |

Those seeds chose the design. On 6 others, 0.3.0 has 1,119, 1,483 and 942, and the final variant 3, 94 and 191; with shedding, 10, 73 and 100.
At 14 and 20 ms, both versions still have about 200 and 350 table entries of dead nodes per run after 3.5 minutes.

- **Nearly all false reports came from nodes that were not the subject's monitors.** They have no open connection, so all that they see is a
  handshake in a queue. Two of them made the whole section dial the subject, which then really was silent.
- **Wrong guess: that spreading those dials is the cure.** The subject's queue is already longer than a probe when it is reported.
- **What mattered was to learn of saturation early.** A node samples few peers, so its own slow dials come late. The starved node knows first, and
  a dispute tells the whole section.
- **The final variant is worse than the best one,** and no single change explains that. The measurement is needed against liars: without it, one peer's announcement would keep stopped nodes in all tables for minutes.
  What remains at 20 ms is largely relayed nodes whose relays have lost the connection, and nodes that are silent for over 3 minutes.
- **A congested link** (`NodesOnCongestedLinksEvictNoHealthyPeer`): 63 evictions of healthy peers before, none now. A node whose handshakes
  all fail blames itself.

## Stopped nodes under overload

The rule of 8 s had kept a stopped node for 7 minutes in `LateAnswerTest`, where live nodes answer within 12 s. Without it the test still
missed 60 s by about 3 s, in 6 to 9 of 10 seeds. Three changes brought that to 2 of 10: overloaded nodes no longer shed two of their rings,
reports do not wait for a batch of gossip, and one probe of 19 s replaces two of 12 s. A late table that was traced belonged to a node that took itself for saturated.

One bug on the way: a stopped node's last ping, still in flight, exempted the first stall, and that counted as saturation.

## Flags and timers

Method: data members of type `bool`, and the distinct named `Duration` and `Backoff` constants that the files use, without tests.

| Files | Flags | Durations | Lines |
|---|---|---|---|
| `failure_detector`, `monitor` | 15, now 0 | 10, now 11 | 668, now 731 |
| `dialability`, `self_check`, `witness_round`, `round_plan`, `admission_probe` and their predecessors | 27, now 4 | 16, now 15 | 1,349, now 1,246 |
| `src/membership` | 63, now 25 | 43, now 43 | |

The detector's flags became four enumerations. The timers were not reduced: nearly each is a term of the 60 s bound or is fixed by a test.
