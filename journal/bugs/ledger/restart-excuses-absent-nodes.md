# A restart excused absent nodes, so a later minority signed receipts

**Found by:** an independent tester (a model), core.

**Symptom:** While 7 of 20 nodes were off, 8 others restarted. Those 8 were then cut off, and the 7 returned. The 8 signed receipts although the ledger reached all nodes.

**Cause:** The [majority check](../membership/partitioned-minority-signs-receipts.md) at a start confirmed the 7 absences and ended. Only later absences, 5 of 13, could start another.
A node that joined meanwhile did not remember the 7 at all.

**Fix:** A confirmation covers absences only while they exceed 40%, when the checks continue anyway. The ledger also reports how many nodes it knows, and a node
keeps asking while it lacks over 40% of those.

**Cost:** An added field. Joiners too poll the ledger after a mass loss. A minority stops attesting only at its next check, up to 3 minutes after the others return, or under a minute with one section.

**Tests:** `MajorityCheck.NodesThatWereAbsentAtAStartCountLater`.
