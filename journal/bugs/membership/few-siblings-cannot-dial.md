# A node stays direct and active if under a third of its siblings cannot dial it

**Found by:** a review of a related fix (a model).

**Symptom:** Those siblings lack it in their tables, and rank another node in its groups. That costs extra copies, and loses none.

**Cause:** A survey fails only at a third, because the fault can as well be the siblings'.

**Failed attempt:** A survey that fails at one rejection makes the node relayed, and puts it in all 15 tables (4 seeds). But with it, 3 siblings with an
outbound filter made 6 healthy nodes of 16 relayed, in each seed. Those 6 get the same answers as a node with an inbound filter, and cannot verify a failed dial.
So by reading, two siblings that lie could make every node of a section relayed, which leaves no relay. That is worse than the bug, and was undone.

**Not tried:** A record with both an endpoint and relays would make such a lie harmless. Every release takes a record with relays as undialable, and
admission through a relay would hide a closed port, so it needs a new protocol version.

**Fix:** The side that cannot dial takes a detour, so nobody has to decide whose fault it is. Two random siblings dial the node for each probe, and relay
other calls. That uses the relaying that clients already had, and needs no new record. A relay of 0.3.0 may answer from an open connection instead of a dial.
A detour starts only after a minute of failures, so dead nodes cost no extra dials; the node is missing from that table for up to 3 minutes first.

**Tests:** `OneWayTest.MemberThatFewSiblingsCannotDialIsInAllTables` and `DetourCarriesCalls*`. `OutboundFiltersOfFewSiblingsMakeNoMemberRelayed` fails with the attempt.
