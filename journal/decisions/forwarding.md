# From the client to seven copies

## Problem

The client must send each byte once, so a member has to send it six times, over an uplink of
anywhere from 5 to 500 Mbit/s. That member may also be slow, dead or dishonest, and a failover that
costs a second upload must stay below 5% of the bytes.

## One request or two

The obvious protocol is one request that returns three receipts. Its duration then mixes the
client's link with the coordinator's, so neither the transfer window nor the choice of coordinator
has a clean signal, and after a timeout the client does not know whether the bytes arrived.

We use two: `StoreChunk` ends when the coordinator has the chunk, and `CollectReceipts` waits for
the forwarding. Forwarding starts with the first, so the second adds no latency unless forwarding is
faster than a round trip. Any holder answers the second, from its disk if necessary, which makes
failover and the completion of an interrupted upload free of client bytes. The single request was
not built.

## Star or chain

The coordinator sends all copies itself. A chain would make each chunk as slow as the slowest of its
first three nodes, while in a star the client picks the fastest of five, and the load lands on the
nodes that have most of the capacity. Both were built: in the simulator the chain filled 35% of
1,000 Mbit/s and the star 87% ([speed-wan.md](../measurements/speed-wan.md)).

Transport priorities cannot put the majority's copies first, because the kernel shares the link
between connections. So a coordinator whose forwards take over 1.2 s starts with two members and adds
the others later. Standbys always wait for the majority.

## A receiver that trickles

Each pending forward holds a payload of the coordinator's pool. The first version allowed four per
receiver and gave each 30 s. The wrong guess was that four is small: an idle pool admits 4 MiB, and
grows only by completed transfers. One trickling node among ten therefore blocked every coordinator.

| Simulated: 1,000 chunks, 1 of 10 nodes trickles | Upload |
|---|---|
| Four slots per receiver, 30 s each | failed with `overloaded` after 456 s |
| A stalled receiver gets one slot, and is abandoned once a majority exists | 16.0 s |
| No dishonest node | 10.5 s |

"Stalled" is no success for 3 s or four typical forwards, so a slow coordinator does not abandon
healthy receivers. Repair delivers what was abandoned; the test checks that two minutes later.
A running forward is now abandoned only if another upload waits: see [storm-repair.md](storm-repair.md).

## Overload

Simulated, 60 nodes whose uplinks carry the copies of 400 Mbit/s: 20 clients offering 400 Mbit/s
save 374, and 100 clients offering 2,000 Mbit/s save
387. A `busy` answer comes before the payload is
sent, so refusals cost almost nothing.
