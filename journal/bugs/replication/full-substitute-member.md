# A node that failures filled up stayed a member

**Found by** an independent tester (a model), storage.

**Symptom.** After 8 of 16 nodes died, a small node stayed active at 100%, and its groups stayed incomplete.

**Cause.** The decision to release a band asked whether the node's own share was too large, not whether it could store what its bands
require. An isolated node shed nothing at all.

**Fix.** A node without room for a chunk counts its substitute copies too, and releases bands if it makes no room, [whatever the
reason](../storage/full-disk-never-hands-off.md). Isolation no longer stops that, because a deletion rests on fresh proofs. Peers now report spare
space only if their own substitute copies leave some; otherwise the nodes of a section that failures have filled would all release to each
other. For a node without room, the space of their standby copies counts as spare.

**Cost.** One added wire field. While absent nodes are awaited nothing can be proved, so a full node may release more bands than it must.

**Tests.** `BandRelease.CompletesTheGroupsOfANodeThatFailuresFill`, `DoesNotSpreadIfFailuresFillAllNodes` and
`UsesTheStandbySpaceOfNearlyFullNeighbors`; `tests/faults/storage/test_full_substitute_member_withdraws.py`.
