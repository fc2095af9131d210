# Healthy peers evicted under overload

## Problem

In the `overload` scenario (100 dialable nodes with 5 Mbit/s uplinks, five times the load that they
can carry, no faults) nodes removed healthy peers from their tables 25 times. The simulator had never
shown it, because its links queue without limit.

The shaper's counters gave the cause. Of 28.4 GB offered to the links, 17.8 GB arrived. A node
forwards and serves about twenty chunks at once, each TCP connection keeps at least four packets in
flight, and the link's 100 ms queue holds seven packets of 9,000 bytes. Heartbeats and handshakes are
dropped with the payloads. TCP backs off exponentially, so an unlucky handshake outlasts any timeout.

## Options

One run each, on one shared machine.

| | Bytes dropped | Healthy co-holders evicted | Peak goodput, Mbit/s | First byte of a read, p50 / max |
|---|---|---|---|---|
| Unchanged | 37% | 6 | 69 | 5.5 / 12 s |
| An adaptive upload rate | 15% | 0 | 59 | 11 / 124 s |
| Hedged dials | not read | 1 | 69 | 5.3 / 11 s |
| Hedged dials and the three changes below | not read | 0 | 65 | 4.4 / 12 s |

**An adaptive upload rate** (the commit "Limit a node's upload rate when its uplink drops packets";
the next one removes it). When three or more connections retransmitted over 6% of their bytes, the
node limited its payloads to 92% of the delivered rate, and raised that by 3% a second. The guess was
that less loss would also raise goodput. It was wrong: packets that are dropped before the bottleneck
cost the bottleneck nothing, while the limit left it 13% idle. The limiter also shares the link equally
between connections, so a read got a twentieth of it, and four uploads did not finish in time.

**Hedged dials** (kept). While the confirming dial is pending, another starts every second, and any
answer clears the suspect. A new handshake does not inherit the backoff of a stalled one. No timeout
changed, so a dead peer is out as soon as before, and 16 hedges at most are pending over all peers.
In the simulator, with 15% of the packets dropped for good, 15 nodes evicted 60 peers in 5 minutes
without hedges and none with them (`HandshakesThatStallOnLossyLinksCauseNoEvictions`).

Hedges alone were not enough: two runs still had 2 and 4 evictions, the worst 30 s had 80% and 78% of
the peak goodput, and the final reads did not finish. Three changes followed, measured only together:

- **A slow coordinator admits two chunks, not four.** Four chunks are 24 forwards, or 41 s of this
  uplink, against a timeout of 30 s. Copies that were left to repair fell from 1,274 to 190, and the
  worst 30 s rose to 86% of a peak that is 6% lower.
- **A node whose answers are slow dials a suspect up to three more times.** It was meant to lengthen
  its timeouts, but the transport's 10 s limit on a handshake capped them.
- **The read window allows 3 s per chunk, not 2.** A 5 Mbit/s holder needs 2 s on any downlink, so the
  window shrank to its minimum. The median file read rose from 22 to 31 Mbit/s.

One run also had an upload that waited for over a minute although all members had its last chunk.
The likely cause, from the code and not from a trace, is an answer held by TCP's backoff under a
timeout that busy refusals had quadrupled. The client now polls the members for receipts every 12 s.

## The last eviction

One run in four still evicted one healthy peer. A repeat with the logs kept showed `TLS handshake timed
out`: the peer's kernel had accepted the connection, and the eviction rule ignored that. Its hedges also
share the dial window, which slow dials shrink to two, so probably few of them ran. The rule of
[starved-nodes.md](starved-nodes.md) applies here unchanged: an accepted connection and any ping clear
the peer. All runs of that work, on one shared machine with load averages of 10 to 260:

| Version | Result | Evictions | Peak goodput, Mbit/s | Worst 30 s, of the peak |
|---|---|---|---|---|
| Before | failed | 1 | 66.0 | 83% |
| The stall rule | passed | 0 | 66.3 | 85% |
| Also reserved dial slots, fewer hedges and a second client's admission | passed | 0 | 67.1 | 80.4% |
| The same, a few commits later | passed | 0 | 65.4 | 86% |

Three passes do not exclude a rate of one in four. The goodput check requires 80%, so its margin is thin.
