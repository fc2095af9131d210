# After a partition, the wrong nodes signed and got copies

**Found by:** a review of the project's records (a model).

**Symptom:** In `partitions`, on saturated cores, five chunks got a receipt from outside their group up to 50 s after
the partition had healed. Both checkers had an exemption for what a node fetches just after it was cut off.

**Cause:** A node ranked a peer of the other side only once it had dialled it, and under overload those dials take a minute.
Dials that had failed during the partition added their backoff. The minority had also widened its tables, which doubled its dials.

**Fix:** An evicted peer that a sibling has reached again is *returning*. That news is gossiped before any dial, and the peer
keeps its rank in lookups, quotes and forwarding until the own dial decides. Repair defers a copy that such peers displace. A node that readmits a peer
after many evictions asks for its table at once. A table that has just lost a quarter of its siblings widens only after 3 minutes, unless under 7 remain.
The exemptions are gone.

**Failed attempts:** Without the gossip, the minority of a simulated section needed 45 s. Trusting the list of any recently
admitted peer marked nodes as returning while they were still being evicted.

**Cost:** A dishonest sibling can make a node that died within the last hour rank for the length of one dial in each minute.
A partition of over an hour heals as before.

**Tests:** `PartitionTest.RankingsAreExact…`, `ReplayedRecordOfADeadPeer…` and `MinorityWidens…`; scenario `partitions`.

**Second fix:** On 8 saturated cores, `partitions` still had one copy of 12,395 at rank 7, on a node of the former minority. Its record does not show why, but
a simulated section on a slow core showed two causes. A dial that had begun during the partition cancelled a return that was reported meanwhile; it is now repeated.
And the query of the other side's table needed a second handshake and timed out; it now uses the connection of the dial (`PartitionTest.AllNodesKeepTheirRanks…`).
Repeating each dial that load can explain had no effect.

**Open:** The next run of `partitions`, with all 32 cores of the machine saturated, had no misplaced copy, but failed `P1.group` (5 of 1,574 chunks), `P5.silence` (2) and
`liveness.healthy_peers` (3). The five come from samples that took up to a minute: for four, the checker dates a receipt after the chunk was saved,
and for one it takes a syncing node for active. The checker is unchanged, and the other failures were not traced.
In the simulation, a node of the minority still ranks wrongly until it hears of the healing, for up to 50 s on the slowest core.

Later runs traced [the checks](../testing/late-samples-fail-checks.md) and [the evictions](partition-reports-evict-healthy-peers.md).
