# A node behind a stateful NAT stayed dialable, because the self-checks kept the NAT open

**Found by** `random-parameters --seed 1598`, `NewcomersReveal*` and `NewStatefulNatIsNoticed*` on [other seeds](failures-on-other-seeds.md).

**Symptom.** A node whose NAT admitted all nodes [passed](stateful-nat-without-witness.md), as it must, but then stayed direct for good.

| Cause | Fix |
|---|---|
| The node treated an unproven result as a proof, and used witnesses after 2 minutes of silence. That renewed each mapping before a longer timeout | It remembers, also on disk, that it lacks a proof, and then waits 10 minutes |
| Its peers chose the node that had been silent longest as their witness | They leave out a node that says that it lacks a proof |
| A newcomer took the node as its witness, which opened the NAT | The node declines the first request for each uncontacted address |
| One of a network's first nodes was the witness of all others before its own check | With over 12 contacts, a probing node keeps 3 of them uncontacted |
| A dropped dial opened the NAT, and was forgotten after 12 s | Failed dials count for 2 minutes. Successful ones are in the transport's log |

**Failed attempt.** The node alone declined to dial its silent peers. Their requests then came through a random server each round, which renewed the mapping to that one.

**Cost.** A newcomer may need a second witness. One field each in `NodeCondition` and the routing snapshot, which 0.4.0 ignores.

**Tests.** `UnprovenNodeTest.StatefulNatIsFound*`, `RestartDoesNotCount*` and `ThreeNewcomers*`; `NewStatefulNatIsNoticed*` on other seeds.
