# A full node released all its bands while repair was deferred

**Found by:** `BandReleaseAmongFullNodes.DoesNotCascade` in CI at 37629097. The bug is older, and the test's seed hid it: 02ebdfc3 fails on 4 of seeds 1 to 18.

**Symptom:** After 21 of 36 nodes died, a small node ended with no active band.

**Cause:** For 3 minutes after a mass absence the absent nodes are awaited, and their chunks are not repaired.
The peers' member copies therefore still took under 80% of their disks, and they reported `has_member_space`, although the deferred repair would fill them all.
A node with no room that could delete nothing trusted those reports. On seed 1 it went from 16 bands to 0 between 235 s and 371 s.
After 380 s, when the wait had ended, only the two large nodes reported space.

**Wrong guess:** that nodes with released bands still reported space, as in [the earlier cascade](band-release-cascades.md).
On seed 1 only one node ever released a band. Such reports do occur on other seeds, at a fullness of 80% to 90%; that rule is unchanged.

**Options**, simulated with the test's workload:

| Variant | Seeds | Failed | Fewest bands of a node | Mean of missing member copies |
|---|---|---|---|---|
| No change | 1 to 18 | 10 | 0 | 1,059 |
| A nearly full node that declines standby copies reports no space | 1 to 18 | 1 | 0 | 953 |
| No release while an absent node is awaited (chosen) | 1 to 18 | 0 | 14 | 889 |
| The same, rebased on ff8b8849 | 1 to 18 | 0 | 14 | 887 |
| The same, on seeds not used for the choice | 19 to 36 | 0 | 14 | 888 |

The data does not fit on the survivors, so copies are missing in every variant.

**Fix:** `SpaceManager::have_neighbors_spare_space` is false while the view has a `kAwaited` node. It adds no state or timer.

**Cost:** A full node releases up to 3 minutes later after a mass absence. A rolling restart that keeps over 10% of a section away defers the release for as long as it lasts; that case was not measured. Such a restart is churn, and the deferral ends 3 minutes after the last departure, within the 10 of P3.
Meanwhile the node still deletes optional copies and refuses quotes.

**Tests:** `BandReleaseAmongFullNodes.DoesNotCascade`, unchanged.
