# Full nodes released bands to each other until few had any

**Found by:** the simulation of [another bug](few-empty-nodes-never-take-over.md).

**Symptom:** After 21 of 36 nodes died and the data no longer fitted, most survivors released all their bands.

**Cause:** A node that had released bands owed little, and so reported spare space, although its disk was full of copies that it could not delete. That let the next node release.

**Fix:** A nearly full node with released bands reports no spare space.

**Cost:** Its neighbors wait until it has deleted its surplus, or for other peers.

**Tests:** `BandReleaseAmongFullNodes.DoesNotCascade`.
