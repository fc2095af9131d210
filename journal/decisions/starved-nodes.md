# Telling a starved node from a firewalled or dead one

## Problem

On saturated machines dialable nodes reported `unreachable` and blamed a firewall, and their peers
evicted them. A dial that got no answer in 5 or 10 s was all that either rule saw. It fed itself:
each failure caused more dials at the slow node, which served them in order of arrival, and so mostly
after their diallers had given up.

The reproduction uses real processes on loopback, on one shared machine. 40 of 100 nodes are pinned to
one core with 300 busy loops, which leaves each about 0.3% of it. Then 120 nodes join. The logs are
counted after 150 s. One run each:

| Version | Starved nodes that withdrew | Evictions, all of live peers |
|---|---|---|
| Unchanged | 31 | 2,653 |
| The phase of a timeout, the deferred self-check, the stall rule, and skipping abandoned dials | 0 | 392 |
| Also: a late heartbeat cancels the dial, heartbeats continue during a check, and a stalled peer gets the whole 56 s | 0 | 141 |

The changes of one row were not measured apart. The later changes below were not run in this set-up.

## The evidence

The kernel completes the TCP handshake without the process, and `poll` tells the dialler so even if it
has not run either. That separates a firewall or a dead host from a slow process. It does not separate
a slow process from a stopped one, which must be out in 60 s. A ping on an open connection does, and
needs no handshake. So an accepted connection and any ping together end a suspicion.

| Option | Verdict |
|---|---|
| An accepted connection passes the self-check | Rejected: another program or a proxy may have accepted it. Only a nonce passes. |
| A stalled dial never fails the self-check | Rejected: a firewall that admits TCP and blocks TLS would go unreported. It fails after 3 minutes of prompt reports. |
| Counting a late nonce | Not built: the witness closes the connection at its timeout, so one rarely arrives. |
| Measuring the event loop's lag | Not built: the delay of a report also covers a slow relay, witness or tunnel. |
| Longer timeouts | Not possible: a silent co-holder already takes 57 of its 60 s. |

## What failed

- **Deferring a joiner's failure whenever fewer than three relays reported.** In a network of eight
  nodes only two relay, so a node behind NAT missed its 15 s. The rule now needs six distinct relays.
- **Suspecting a NAT after any deferred round.** One of 500 random seeds left a node `unreachable`
  after its firewall had opened. Only a joining node does so now.
- **One report for a stalled handshake and for an unanswered request.** A node that answers nothing
  but keeps sending pings used to withdraw through its own self-check, and now waited 3 minutes. Peers
  that get its pings suspect it late, and 21 of 2,000 `silent-peer` seeds passed 60 s. The first guess,
  the heartbeats that continue during a check, changed nothing. The two reports are now distinct.
- **Evicting a stalled peer after 16 s if gossip says that another node has.** It was meant to clear
  stopped nodes from all tables quickly. In a run of 10,000 real nodes, with half of the machines
  saturated for two minutes, no node withdrew falsely, but there were 10,733 evictions of live peers,
  dozens for one peer. That shortcut is the likely amplifier, and is removed. A stopped node
  therefore stays up to 40 s longer in the tables of nodes that are not its co-holders.

## The dial window delayed evictions

A loaded `churn-storm` run listed 31 of 449 dead co-holders for 75 to 90 s, although dials to them were
refused at once. The likely cause is the window: dials of over a second shrink it to two, and the
confirming dials wait behind all others. The simulator shows that with one distant node and six dead
peers. Checks of co-holders now take the window or one of six reserved slots, whichever is free first.
