# A self-check for networks of 3 and of 30,000 nodes

## Problem

A dial-back proves reachability only from an address that the node has not contacted. A large
network has plenty. A new or small one runs out at once, because founders contact each other, also
by acting as witnesses. Too strict a rule strands dialable nodes; too lax a rule admits nodes behind
NAT. Every fault below came from seeded simulations with random faults.

## Who chooses the witness

The node chooses, from a sample that any node gives it, and a relay forwards the request. Only the
node knows whom it has contacted. The bootstrap node then serves one request per joiner, and relays
only while few others are known: it would otherwise hold a dial slot for 5 s for each firewalled joiner.

## When a contacted witness may pass a node

| Rule | Result |
|---|---|
| Not for 10 minutes after an uncontacted witness failed | a node behind NAT that kept making lookups passed after 12 minutes |
| Never after such a failure | a node that had been firewalled for 14 s stayed unreachablefor over 10 minutes |
| Never after a *detected* NAT: uncontacted fails, contacted passes, uncontacted fails again | chosen; it also names the cause for the operator |

| Wait of a joiner without an uncontacted witness | Result |
|---|---|
| 1.5 s, then 3 s | founders behind NAT entered tables, in about 1 of 200 runs |
| 12 s | networks of 5 and 10 dialable founders often needed the whole wait |
| 12 s, waived by a request from an address never dialled; the last uncontacted witness is kept for 1.5 s | chosen; 3 of 50 networks of 5 founders wait, none of 25 with 10 |

The remaining case has no solution. Of three founders, one must dial first, and afterwards it cannot
be told from a node behind NAT.

## Other faults

- A dead node that a contact kept listing was the only uncontacted witness, so each round was
  inconclusive: 12 of 150 runs with dead bootstrap nodes never recovered. A silent witness now stays
  marked for 3 minutes, and a plan with fewer than three witnesses alternates with contacted ones.
- Contacts were sorted by their last contact, so a restarted node asked the same six dead ones.
- A bootstrap node with an empty disk knew nobody, and the lookups that reached it carried no record.
  The periodic visit now introduces the visitor.
- A lookup dialled the witness between the request and the dial-back, and a node behind NAT passed
  (1 of 600 runs). A nonce from a node to which a connection is open no longer counts.
