# `leave` approved deleting last copies that read as corrupt

**Found by:** a review of a related fix (a model).

**Symptom:** While a disk or cable returned wrong bytes, `leave` succeeded without those chunks.

**Cause:** A corrupt record is unlisted and kept, because it may become intact. The verdict covered only listed chunks.

**Fix:** The store remembers such addresses, from reads and from the scan at each start. There is no verdict until five other holders list each.

**Cost:** If the last copy of a chunk is corrupt for good, `leave` hands off all else and then fails with that reason.
A restart [needed another fix](restart-forgets-corrupt-last-copies.md).

**Tests:** `LeaveVerdict.IsWithheldForALastCopyThatReadsAsCorrupt`, `LeaveVerdict.IsGivenIfOtherNodesHaveTheCorruptChunks`,
`RestoreTest.CorruptChunkIsReportedUntilItIsIntact`.
