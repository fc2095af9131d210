# Nodes signed in the place of joiners that were already active

**Found by** runs of `saturated-cores` and `mass-join`, and [simulations](../../decisions/pending-siblings.md).

**Symptom.** A node beyond rank 5 would sign: with 8 concurrent joiners on starved cores, among joiners that no node had admitted, and on idle cores for as long as the new record was in transit.

**Cause.** A joiner published its active record, and nothing waited for the nodes whose ranks it took.

**Fix.** Two phases. The joiner names the bands in a ping to every sibling, which ranks them as active from then on. It asks two siblings for the other announcers, and pings those too. Only then does it publish.

**Rejected.** Publishing first, and signing only after the acknowledgements: lookups would list the joiner while the old nodes still signed. A flag in the signed record: each activation would cost every sibling a second verification.

**Cost.** One ping to each sibling and two listings for each batch of bands. An activation takes a few round trips longer, up to 30 s if a sibling has just stopped, and up to 3 under overload.
Meanwhile the displaced member refuses and the joiner does not sign yet, so an address with three such joiners cannot be saved. The new fields of `NodeCondition` and `ListSectionRequest` are ignored by 0.4.0.

**Not fixed.** The test bed's checker counts a node as a member 120 s after its start, so a [late join](../../measurements/wrong-signers.md) still fails `P1.group`.

**Tests.** `StarvedSignerTest.*`, `SignerTest.JoinersThatNoNode*`, `SignerTest.NoNodeSignsInPlaceOfAJoiner*`. `SignerTest.StoppedSiblingsDelay*` bounds the cost.
