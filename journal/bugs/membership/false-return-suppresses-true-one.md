# After a healing, a minority ranked without some nodes of the other side

**Found by** `PartitionTest.AllNodesKeepTheirRanks*` on [other seeds](failures-on-other-seeds.md), 3 of 200. For 30 s, about ten nodes lacked up to 14 of 80.

**Cause.** During the partition, a node readmitted a relayed peer of its own side. Both were still evicting the majority, so their tables differed, and it took the peer for the other side.
It spread the return of each evicted node that the peer still listed. Those dials failed, and a peer can return only once a minute, so the true returns were then ignored.

**Fix.** If the peer lists a third of this node's members, a node that was evicted in the last 30 s is only dialled, and does not count as returning.

**Failed attempt.** Two thirds. Each of the two had evicted other nodes first, so they shared only 57 to 65%. True healings shared under a quarter.

**Cost.** If a partition heals before its evictions have ended, those nodes rank again only after their dials or a sibling's news.

**Test.** That one, in `test_membership_holds_on_other_seeds`.
