# A filter that ended during a joiner's self-check was taken for a NAT

**Found by** an independent tester (a model), membership, in [the earlier fix](filter-is-taken-for-nat.md).

**Cause.** The last test contacts the failed witnesses, and took their passes for an opened NAT mapping. The end of a filter explains them as well.

**Fix.** In a network of one section, one failed witness stays uncontacted and dials again afterwards. It failed seconds before, so no inherited mapping explains its nonce.
Two failed dials of servers, which the node has just called, also rule out a NAT as the cause.

**Failed attempt.** Awaiting the report of that dial delayed each true verdict by 5 s, and failed `JoinTest.UnreachableNodeNamesTheCause*`.

**Cost.** A true verdict takes 1.5 s longer in such a network.

**Limit.** With a single failed witness there is none to spare, and both causes give the same packets.

**Tests.** `ShortFilterTest.*`, on 200 seeds; `test_filter_leaves_no_nat_verdict[short_filter]`.
