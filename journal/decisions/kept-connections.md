# Keep the connections between siblings

## Problem

Every admission, dialling probe and dial-back made a TLS handshake, and so did most forwards of an upload. In a section of 460 real nodes, a third of them relayed, an idle node
used 2.4 ms of CPU a second, and a join 4.7 s over all nodes. On saturated cores joins took minutes, and [other nodes signed in the joiners' place](../measurements/wrong-signers.md).

## Decisions

**Siblings keep their connections, and a probe dials without TLS.** The handshake was never what proved a port open: the TCP dial was. What remains to prove is who listens there.

| Option | Why not |
|---|---|
| No dial while a connection is open | A closed port would stay in tables |
| A nonce on the plain connection, echoed on the TLS one | It needs a new frame, waits behind payloads, and an unknown connection looks like a slow one |
| **A code from the TLS exporter, in both directions** | Chosen: the whole exchange is on the plain socket |

Only the third was built. The check precedes the request, so a probe takes three round trips as before, and the measures of overload keep their meaning.
The transport decides when a handshake is needed after all, because a relayed node that dials back cannot know whether its caller is hedging.

**Witnesses still make handshakes,** or a firewall that blocks TLS would pass. I overlooked the relayed node with such a firewall until its test failed: it now makes one handshake with a relay every 30 s.

**Keepalives open a NAT to all siblings.** In a network of one section, about 48 pairs for each node therefore keep no connection. With a witness every 30 s, and as many dials for others,
those would never stay uncontacted for 10 minutes. But a node that has been dialable needs only a witness that *can* fail, so it takes the least recently contacted one after 2 minutes.
Five of 100 simulated nodes that get a stateful NAT are all relayed within a minute.

**A join was not mainly handshakes,** which I had assumed. With kept connections alone its cost did not fall measurably, and the profile was flat.

| Cost after the first step | Share | Change |
|---|---|---|
| `epoll_wait` with a timeout, which sets a hardware timer and which Asio ends every second | 23% of an idle node, 17% during joins | one timer that is set only when it becomes earlier |
| Table comparisons, started by each ping while a joiner is in some tables only | most of a join's 4.4 MB | a second digest without joining nodes |
| An activation, sent on four rings | 4 requests for each sibling | two rings, unless nodes are overloaded |
| The test bed's status request every 20 s, which copied the positions several times | 15% of an idle node | they are added last |
| Polling the intent file every 2 s on a worker thread | part of the workers' 8% | read on a status request, and once a minute |
| Trimming the heap | 3% | rarely, without traffic |
| A self-check's server dialling the witness | half of the remaining handshakes | the server nearest to the witness |

These were not timed one by one. Two rings exposed a gap: a node that had not admitted a joiner did not pass on its activation, and `SignerTest` found two wrong attestations. It now always does.

Not built: activating before every sibling is dialled, since catch-up needs all their lists; another allocator (malloc has about 10%); a cache of verified certificates (3 to 6% during joins).
The number of timers did not fall. Giving unrelated durations one name would only have hidden them.

## Measurements

`section-cost` and `tools/measure_membership.py`, on a machine whose cores compilers shared. The figures of different rows are not comparable.

| Programs | Cores | Valid | Idle, ms/s | Join, s | Join, MB | Memory, MiB | Connections |
|---|---|---|---|---|---|---|---|
| Before | 12 | yes | 2.41 | 4.70 | 4.9 | 22.7 | 21 |
| Kept connections and port checks | 8 | no: late shaper | 1.87 | 4.97 | 4.4 | 26.5 | 408 |

Those two runs had a slower start than the scenario has now. **The final code was not measured,** so neither goal is shown: a third of the CPU for a join, and 0.4 times for an idle node.
