# Active nodes lacked siblings for good, because the detours were capped

**Found by** an independent tester (a model), membership, as two leads: four nodes of ten behind one router without hairpin NAT, and two groups of five that only three other nodes connect.

**Cause.** A third of a node's siblings could have a detour, and it became inactive only if it could not dial most. In between it attested with an incomplete table.
A detour's probe also lasts 6 s, which counted as a late dial. With several of them the node took itself for overloaded, and then started no further detour.

**Fix.** No cap, unless the node has found that it cannot dial most siblings. A detour's duration is not recorded, and its relays are drawn from the siblings without one.

**Cost.** A node that can dial only a few siblings may stay active through them.

**Tests.** `HairpinTest.*`, `OneWayTest.MemberThatCanDialOnlySome*`.
