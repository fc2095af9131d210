# Repair on slow links: why real nodes lagged the simulator

## Problem

In `slow-downlinks` a third of the nodes have 0.5 Mbit/s up and 1.5 down. The simulator repairs in 1.04 times the bound. Real
nodes took 405 s, 1.37 times the bound, and sent 1.12 times the missing bytes. The limit is 345 s.

## Cause

The guess was that a full uplink drops acknowledgements. Bare TCP flows through the shaper, for 60 s each, showed that this
costs BBR little:

| Flows in, out | BBR: goodput per downlink; longest stall | Reno |
|---|---|---|
| 7, 0 | 96%; 12 s | 96%; 3 s |
| 7, 1 | 91%; **26 s** | 92%; 4 s |
| 7, 2 | 95%; **22 s** | 89%; 4 s |
| 3, 2 | 95%; 3 s | 83%; 2 s |
| 2, 2 | 92%; 3 s | 78%; 2 s |

So seven flows starve one another past the idle timeout of 20 s. But four transfers instead of seven gained nothing by themselves.
A log of every fetch gave the rest:

- A source served two chunks at a time unless they finished quickly. Two slow receivers therefore idled a fast source for 20 s.
- Everyone then turned to the slow sources. Their queues hold four packets, and their flows resent 25 to 45% of their bytes. Requests and
  handshakes in both directions took up to 20 s.
- Slow receivers spent a third of their transfer time on slow sources, and got 7 of 161 chunks from them.

## Options

One run each. Node ids, and so the bound, differ between runs. In all rows but the last, over 1% of the packets were late in the shaper,
which makes a run invalid. On the dedicated machines nearly all of those fell into the upload before the failures.

| Each row adds to the last | Repair | Bound | Bytes per missing byte |
|---|---|---|---|
| 4 transfers, or as many as finish in 20 s | 360 s | 246 s | 1.12 |
| A source with one recent fast transfer serves 5. A node whose mean transfer takes over 10 s asks peers to prefer other sources | 355 s | 257 s | 1.11 |
| Fast means ten such transfers, since one chunk can vanish into a socket's buffer. Slow means that even the fastest took 5 s | stopped at 300 s with a few chunks left | 257 s | 1.10 |
| The same code on a machine with a load average of 100 to 500 | 355 s | 263 s | 1.07 |
| `d56dc5a`, with no further change for this scenario; **valid, and passed** | 325 s; 330 by the inventories | 252 s | 1.07 |

The margin is thin. Per bound, real nodes take 1.29 to 1.31 and simulated ones 1.04, which is 24 to 26% more; in seconds it is 32%.
The first minute is still slow, because no node knows its link until a transfer has ended. About 3% of the replicas have only slow sources.

Tried on a smaller copy of the scenario, on busy machines, and dropped:

| Option | Result |
|---|---|
| A slow node refuses reads that rank below its own next fetch | Most slow uplinks stayed full. |
| It refuses all but endangered chunks | 1.04 times the bytes. But a network of only slow nodes would stall, and a test on the variance of durations also fired on fast nodes. |
| The time lost on a source's refusals counts in its expected duration | No gain: the fast sources refused as often as the slow ones. |

## A whole section

`section-storm` has 470 nodes with 1.1 GB each, whose own rate limits are a 9.5th of the home links. On 33 machines at `f1cb5c3`, the last
transfer ended 180 s after 94 nodes died; the simulator needs 181 s. Its first version reported 4,250 s: it waited for a list of
replicas that was fixed at the instant of the kills, and some of those arrived only with the refill of standbys. That list ignores any node that is
unreachable at that instant, as a relayed one is until it has replaced its dead relays. The simulation also lost one chunk, as
expected: all 7 holders die for 0.9 of 71,500.
