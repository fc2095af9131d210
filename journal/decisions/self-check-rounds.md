# One round for all obstacles

## Problem

The self-check had four planners and up to three rounds in one check: uncontacted witnesses, contacted ones, recent contacts, neighbors, and
witnesses that had failed. Each came with flags that said how to read its result.

## Decision

All of them express one rule: a nonce rules out only the obstacles that would have stopped its witness. So one round alternates
uncontacted witnesses with the servers' own dials, and stops testing an obstacle once it is ruled out. A healthy node still needs one dial.
A NAT shows within a round, and so does a closed port during a partition, where the uncontacted nodes are the unreachable ones.

Two changes make a node withdraw on saturated cores. Reports add up across rounds, and a delayed witness reports a dropped dial, which
its kernel has decided, instead of calling it inconclusive. Simulated, failures in 10 further seeds:

| Test | 0.3.0 | Now |
|---|---|---|
| Four closed ports withdraw within 120 s, at 7 ms a handshake | 7 | 0 |
| The same at 10 ms | an expected failure | 3 |
| 62 networks of four initial nodes each converge within 5 s | 0 | 2 |

In the last row one node loses all its witnesses, and waits 12 s. Two nodes that were each other's last witness retried in lockstep, and each
refused the other; more jitter made that rarer.

## What failed

- **Confirming the address after every nonce.** That contacts two nodes, and initial nodes with wildcard addresses ran out of witnesses.
- **Deriving "an uncontacted node has called" from the contact list** instead of storing it. Initial nodes then missed their 5 s in every seed.
- **Counting reports to decide that most servers are silent.** A round now has up to 12 attempts, so a sixth of false reports reached 3. It is a ratio now.

## A firewall that blocks TLS

To a peer it looks like a long accept queue, which must not evict. Only the node can tell: its listener has accepted those connections and waited
for bytes. `blocked_handshake_count` carries that. A relayed node instead renews its relays on new connections whenever none of its dials has worked for 20 s.
That first had an exemption for any overload, and passed in the simulator but not on real processes, presumably because blocked dials count as late ones.
The exemption now needs a lagging loop, or three overloaded peers.

## Left open

- **A node behind NAT with a new address and identity, whose NAT admits every node.** Its trace [equals that of an open port](../bugs/membership/stateful-nat-without-witness.md),
  so no rule passes the test's 100 s. Reserved witnesses would find it after the NAT's timeout. They need only be listed as uncontacted by
  `SeedList::list_round_candidates`, and be spared by the other callers.
- **A node that few siblings cannot dial.** Those could admit it after a third node's fresh dial, as in SWIM's indirect probe, and call it through that node.
  That would end the rule that a peer enters only by its advertised path, and was not tried.
