# Making overload lower the load

## Problem

`larkspur-sim run shared-core-storm --nodes 500` collapsed with relayed nodes and never recovered
([earlier attempts](relayed-nodes.md#saturated-cores)). So did 470 real nodes in one section, 43 to a core, when they started within 330 s.

## Method

A temporary counter in the simulated transport summed the modelled CPU cost by method, in core seconds per minute before the
cost factors. The slow cores of the storm saturate at 133, the others at 200. Temporary switches multiplied all costs
and shortened the start. Figures are simulated, and one run of seed 1, unless they say otherwise.

| Minute of the storm, 7096fca | All | Pings | Requests for a dial-back | Pings through a relay | Timeouts of these |
|---|---|---|---|---|---|
| before | 116 | 35 | 5 | 3 | 0 |
| 2 | 155 | 36 | 15 | 7 | 525 |
| 3 | 242 | 81 | 25 | 16 | 7,102 |
| 6 | 323 | 134 | 61 | 54 | 38,479 |

**The trigger** was the probe that each sibling makes before an eviction. For a dead dialable node it is a refused connection. For a relayed
node it is three handshakes, at the same three relays for the whole section, each of which has a 50th of a core.
**The loop** was that probes of the stalled relays timed out, were hedged and reported, and made the section probe those too. Few nodes
had announced overload by then, because that took five successful late dials.

## Steps

The changes of one row were not measured apart. "Start" is `dense-sections` with costs x 1.8, which is about those of the real machines.

| Step | Storm | Storm, costs x 1.3 | Live nodes evicted in a start of 330 s; 840 s |
|---|---|---|---|
| 7096fca | collapses | | |
| 1. Two relays' reports evict. Loop lag announces overload. Stalled probes are then not hedged or reported. One ring dials a relayed node | passes, slowest core 90-96% (3 seeds) | | |
| 2. Evicted relayed peers are not retried | | collapses: 343 times `unreachable` | |
| 3. Transfers and replication pace their dials. No hedges across relays, slow relays stay, and gossip is batched | | no node `unreachable` | collapses: over 30,000 |
| 4. Admissions are paced too. Overload of most peers excuses any stall | | misses P3's 120 s, recovers once the uploads end | 3,153 |
| 5. Hearsay is dialled over a longer time | | | 2,133; 3,429 |
| 6. Admissions slow down at a twelfth of late dials, not a fifth | passes, 85-90% (4 seeds) | | 946; 4,750 |
| 7. A peer that another table omits is probed once in 3 minutes, a joiner rarely. Late timers and pings announce overload | | | **0; 0** |
| 8. The interval doubles once per round trip, and shrinks faster. Most of step 5 is removed. Overload is held for 1 minute, not 2 | passes | | 44 |
| 9. A late dial that overlapped a prompt one is no own overload | passes, 83-90% (5 seeds) | | |

- **A window cannot do it.** Admissions already had one, down to two dials. 470 nodes with two dials each end up waiting at the
  slowest few, for longer than the timeout. Only an interval gets below one dial per node.
- **Step 7 was the cause, and steps 5 and 6 were wrong guesses.** Tables differ for as long as any node admits slowly. Each ping then started a
  comparison, and each comparison probed up to 32 omitted peers: the slowest nodes again. I found it on real processes, where a
  node with `--nat-entries 512` stuck at 174 of 470 peers, and the siblings that had admitted it made 3 dials a second.
- **Steps 4 and 6 broke real joins,** which no simulation showed. One burst of late dials raised the interval to its limit of 4 s for minutes:
  a distant node of `slow-nodes-fail` admitted 0.3 peers a second. And 173 nodes there announced overload in their first 30 s, because
  the slow ones among concurrent dials end in a row. Steps 8 and 9 correct that, at the price of the 44 evictions.
- **Two relays that cannot reach a node may both be honest,** while its third relay works. So the node refutes their reports with a new
  record, and siblings wait 4 s for that.
- **Not built:** a listener that serves the newest connection first. It would keep some goodput at any load, but closing an old
  connection looks like a refusal to its dialler.

## The cost of a join

A joiner keeps the connection of each admission. The dial-back and the comparison of stores then use it. In the storm's start that took
the handshakes for dial-backs from 25,236 to 6,772, those for comparisons from 22,851 to 0, and the whole cost from 1,248 to 948.
The first version also sent a nonce on a connection that the caller was closing, which the simulated transport does not model, and
`relay-failures` evicted a healthy node. The caller now refuses that nonce.

The open connections are NAT entries. With the default `nat_entries`, a join fills a table of 512.

## Mass failure

In `absent-holders` a dead node stayed in 48 tables for 81 s. One node evicted it after 46 s, and the others only by their own 30 s
of probes, so they never had two reports. `MassFailureTest` stops 70% of 120 routers. The time until all are out, over 12 seeds:

| Change | Seconds |
|---|---|
| An exponential search for the next live successor | 52-92, 8 over 60 |
| Also: a new subject gets the recent reports | 52-57 |
| The same after steps 3 to 7 | 51-67, 2 over 60 |
| Also: no wait for dead relays' reports; an evicted relayed node's reports count; suspects keep their hedges (16 seeds) | 48-60 |

The late tables were those of single nodes that had no live monitor, or no live relay, while the reports passed.
On a machine without free CPU time the scenario still fails: most nodes announce overload, so paused ones get 3 minutes.

## Replayed reports

| Option | Verdict |
|---|---|
| A time in the report | Clocks are not trusted. |
| The subject's incarnation, as in SWIM | A node whose port has closed could refute for ever. |
| A sequence per reporter | Chosen. A receiver keeps reports for a minute, refuted ones too, and then the highest sequence. |

A node that joined later can be shown each old report once. All reports count toward 32 a minute for each reporter.

## Open

One run each on real processes, on machines of 8 cores. `absent-holders` and `mass-join` pass.

- `partitions` evicts one healthy node in the burst after the partition heals. It was three before a confirmed stall got a second probe.
- `slow-nodes-fail` has two nodes that are not fully active in time. Their self-checks ended after 43 and 71 s, and neither
  announced overload. The cause is not isolated.
