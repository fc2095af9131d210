# A node that cannot reach a sibling's relays evicts it

**Found by** an independent tester (a model), core. A routing fault separated 3 of 20 nodes from the 4 relays of 4 nodes behind NAT. After 270 s the 3 still lacked those, in 3 of 3 runs. Two uploads misplaced no chunk.

**Cause.** A relayed node gets no detour, and a call to its relays cannot be relayed itself. The relayed node sees working relays, and keeps them.

**Fixed in part.** Each failed dial also ended the sibling's rank, so the node would have signed in its place: in 14 of 32 simulated seeds. A timeout of a relayed sibling's dial now ends no rank.

**Open.** The table still lacks the sibling, which costs extra copies, and it has no rank between its eviction and the next two comparisons of tables. A detour to a relay needs relaying over two hops, which the protocol refuses. It was not tried.

**Tests.** `OneWayTest.MemberTakesNoRankOfAnEvictedSibling*`; `test_relayed_sibling_outlasts_cut_from_its_relays.py` is expected to fail.
