# A joiner that a few siblings could not dial was missing from their tables for minutes

**Found by** a review of [the detours](detour-starts-after-eviction.md), and by an independent tester (a model), membership, with a path that stalled after the TCP handshake.

**Causes.** A candidate got a detour only after a minute of failed dials, and then only at its next nomination. A stalled handshake did not count as a failed dial at all, so that candidate never got one.

**Fix.** A candidate with an open connection gets its detour at once, and keeps its rank meanwhile. Without load, a stalled handshake counts. A lasting failure permits the detour before the dial.

**First version.** It passed in simulation, but on real nodes only the joiner took a detour. The sibling's TLS handshake ends before its last flight is lost, so it saw an unanswered request.
That now counts too, if the peer's kernel has not acknowledged the bytes.

**Not kept.** Counting every unanswered request: a node that ignores some siblings then got more pings than `NodeThatSomeTablesLack*` allows, on half of the seeds.

**Cost.** A node that stops right after its call makes each callee ask up to 6 siblings to dial it. Where neither side could call the other, the detour still started only after a minute, which [made wrong nodes sign](unreached-sibling-loses-its-rank.md).

**Tests.** `OneWayTest.JoinerThatFewSiblingsCannotDial*` and `JoinerAndFewSiblingsAdmitEachOther*`, on 400 seeds each; `test_stalled_path_takes_detour.py`.
