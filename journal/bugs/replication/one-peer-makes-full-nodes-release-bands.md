# One peer's false spare space made full nodes release their bands

**Found by** reading the [fix that added it](few-empty-nodes-never-take-over.md).

**Fix.** The joint release needs such reports from two peers within 10 minutes. Two colluders can still start it.

**Cost.** A single large disk among full nodes is not used that way. It could take only one of a chunk's five copies.

**Test.** `BandReleaseAmongFullNodes.DoesNotFollowOneEmptyNode`.
