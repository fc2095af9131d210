# Nodes signed in the place of active siblings that only they could not dial

**Found by** an independent tester (a model), core. A routing fault separated a client and 3 of 17 nodes from 4 others, while the rest reached all. The 3 then restarted, or the 4 joined.

**Symptom.** For 60 to 140 s, `put` saved 1 to 8 of 100 to 200 chunks with fewer than 3 receipts of their true group, in 5 of 5 runs.

**Cause.** A node took the failure of its own dial as the death of a sibling that its peers listed, and ended that sibling's rank. The detour, which would have shown otherwise, started only after a minute of failures, to spare dead nodes the extra dials.

**Fix.** A pending sibling gets its detour at once, and keeps its rank until that has failed too. A sibling that this node has evicted does not, since every peer lists a dead node for a few more seconds.

**Elsewhere.** A relayed sibling has no detour, and lost its rank when its dial-back was refused. It now keeps the rank until all its relays deny it, or the rank expires.
My first version looked for the target's error, `kUnavailable`, which the relayed call never passes on: it reports a timeout.

**Three regressions of the first version,** which existing tests caught. It counted a returning peer too, so one sibling's replay gave a dead node its rank for 24 s instead of 12.
And a newcomer's ping through its detour counted as proof of an open port, so newcomers no longer revealed a stateful NAT. A paused sibling's detour delayed a join beyond a minute; a late dial, which ends no rank, is now not repeated at once.

**Cost.** A node that joins while its peers still list a dead one asks up to 6 siblings to dial that one, and its view is complete up to 12 s later. A dead relayed node can keep its rank there for a minute, so that a few groups have one signer less.
A tester measured uploads right after deaths, once each under load: 41 s against 31 s in 0.4.0, and 25 s against 14 s with dead relayed nodes. Its 14 runs with refused and dropped dials had no wrong signer.

**Tests.** `OneWayTest.RestartedMemberTakesNoRankOf*`, on 64 seeds; the case with dropped dial-backs passed before the fix too. `test_unreached_sibling_keeps_its_rank.py`.
