# A stateful NAT passes the self-check if every witness has been contacted

**Found by:** a review of the project's records (a model).

**Symptom:** A node with a new address and a new identity, whose NAT already has mappings for all nodes, becomes
`direct`.

**Cause:** While every node can dial it, no dial by a node tells that NAT from an open port. Treating the doubt as a NAT
would make the first nodes of a network relayed, with no relay.

**No rule can fix it:** The test was run twice, once with the NAT and once with an open port after the restart. The trace digests, which cover the
times of all events, were equal after its 100 s and after 20 more minutes. No dial is dropped, so a rule that makes this node relayed does the same to one with an
open port. Only silence toward a node for longer than the NAT's timeout would differ. That timeout is unknown, up to 10 minutes, and the node could not join meanwhile.

**Wrong guess:** That later joiners reveal the NAT. After five joiners, 5 minutes apart, the node was still `direct` and in all tables, presumably because its own dial
of each opens a mapping. One failed witness [must not suffice](few-siblings-cannot-dial.md).

**Fix of that part:** A node without uncontacted witnesses asks a newcomer to dial it before its own first dial, and three such failures in a row show a NAT. A newcomer
that calls first resets the count, or three nodes with outbound filters would in time make a whole small network relayed. The first version also let a newcomer reset it that
had used this node as its witness, and so opened the NAT: six joiners then did not suffice in 3 of 10 seeds, and now in 1 of 20.

**Tests:** `RelayedNodeTest.NewcomersRevealAStatefulNat*` replaces the test that required the impossible.
