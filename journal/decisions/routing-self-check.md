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

## A lost disk behind a NAT that remembers

In `crashes` a node behind stateful NAT restarted with an empty disk and was `direct` for 2 minutes: its NAT still admitted every node that the
earlier process had contacted. Five failures of the campaigns had the same root, that the node judged a pass only by its own log of contacts.

| Failure | Cause | Test in `self_check_test.cpp` |
|---|---|---|
| `crashes` | Passes of witnesses that knew the address counted if no dial was dropped. | `PeersRememberTheNat…` |
| `tiny-network` 7942 | In a partition a joiner called all its witnesses, and then restarted. | `JoinerBehindNatKeepsWitnesses…` |
| `tiny-network` 2314 and 3604, `random-parameters` 3290 | One dial was dropped just before a partition healed. The next passed, which looks like NAT, and the third round had no uncontacted witness. The node had been dialable, but only that process's history counted. | `…DoesNotTakeOneFailureForANat`, `JoinerWhoseFirstRoundFails…` |
| Five nodes with wildcard addresses restart together (6 of 100 seeds) | One had contacted all others, and waited 12 s for a witness although it had a stored verdict. | `NodesWithWildcardAddresses…` |

Seed 4310 of `make routing-campaign` ended as 2314 does, with a dialable node that reported dropped dials; it was not traced further.

| Option | Result |
|---|---|
| A node without history starts relayed, and goes direct once a stranger passes it | Rejected by argument. A new network has no relay, and in a small one a relayed node contacts everyone, so a dialable node with a new disk would stay relayed. |
| Keep one witness uncontacted for the NAT's timeout | Sound, but every wiped node waits 10 minutes, and a member cannot avoid a sibling. |
| Dial a second port as a control | A NAT that filters by address treats all its mappings alike, and a closed port shows nothing. |
| The witness states whether it has heard from the address | Chosen. It needs a log of established connections: the old one also had the witness's own dropped dials, so the statement was too weak to require. |
| Siblings remember the verdict | Chosen, for networks in which every witness has heard from it. There a wiped dialable node and a wiped node behind NAT differ in nothing but their history. |

What the first drafts missed:

- A witness that has lost its own disk calls everyone a stranger. One that started within 10 minutes now counts only with a second one, or where
  witnesses are scarce and nothing suggests a NAT.
- A packet that is lost on its way opens a mapping of which the witness knows nothing. The node calls uncontacted nodes in the reverse of the order in
  which it uses them as witnesses, but hedging reached the fourth witness before the first three had timed out. A pass now waits for two
  earlier attempts, and two drops outweigh it.

The stored list of contacted addresses, the per-round list of calls and the count of unconfirmed passes are gone.

Seed 9506 then showed that two outages around one pass look like a NAT, and that a single remaining witness could not undo that verdict.
It now can (`PassOfTheLastUncontactedWitnessRefutesANat`). With none left the node stays relayed until another node joins.

| Simulated at a round trip of 100 ms, medians of 21 | Before | After |
|---|---|---|
| A new network of 5; 10; 50 nodes is active | 2.8; 3.6; 7.3 s | 2.8; 4.3; 6.6 s |
| A dialable joiner's verdict, in a network 11 minutes; 10 s old | 1.2; 1.0 s | 1.2; 1.7 s |
| A joiner behind stateful NAT has relays | 10.7 s | 16.6 s, because it first finishes the third round |

`crashes` passes with its original faults. A later run with `dialable_count`, on a saturated machine, passed admission but failed `liveness.active`, `P1.group`,
`P3.destinations` and `P5.silence`. Its nodes dialled 1 to 3 siblings a second, so the median one was active only after 142 s, not 61, and the faults hit an incomplete network.
Before that last change, 500 of 500 seeds of `make sim-campaign` passed, and 2,499 of 2,500 of `tiny-network`.
In seed 1929 a joiner fetched a chunk that it did not owe, 1 s after a pause of 4 minutes, which is not the self-check's fault.

Two more seeds of `make routing-campaign` noticed an opened port only after over 3 minutes, because an undialable node waited a minute after each
inconclusive round. In 1502 the witnesses were dead: such a node now alternates with contacted ones, and counts a round's duration toward its delay.
In 3303 they had restarted, so that their passes proved nothing: the four rounds that this needs now follow each other at once. All 1,000 runs pass since.
