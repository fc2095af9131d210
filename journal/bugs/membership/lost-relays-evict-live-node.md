# A node that lost all its relays was evicted

**Found by:** a review of the project's records (a model).

**Symptom:** In `absent-holders` a live node had no relay for 46 s. 53 peers evicted it, and five copies went beyond the standbys.
The simulator's ground truth had been changed to excuse the restart of all relays. With the old one, 3 of 60 seeds of the new
`restarted-relays` misplaced a copy.

**Cause:** The node noticed stopped relays at its next renewal, awaited their timeouts, and published a route only after a
complete search. A joiner took a node whose relays had restarted for absent.

**Fix:** A lost subject starts a renewal. If no relay answers within 5 s, the search starts, and its first results are published.
An admission waits for a node to renew its reservations at restarted relays. The ground truth is the old one again, and the
test bed excuses an eviction only if the faults of all relays were within one renewal of each other.

**Cost:** A join can take 29 s longer if a listed node is dead and all its relays have just restarted.

**Tests:** `PartitionTest.RelayedNodeReplacesStoppedRelaysBeforeItIsEvicted`; scenarios `restarted-relays` and `absent-holders`.

**Open:** On saturated cores, [restarted nodes can be active too late](slow-mass-restart.md) for `lookups.exact`.
