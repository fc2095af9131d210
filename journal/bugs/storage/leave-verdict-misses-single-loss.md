# A node that had left stayed "safe" after the other holders lost a chunk

**Found by:** a review of a related fix (a model).

**Symptom:** Running holders lost one chunk, and the verdict of a node with a large store stood for hours.

**Cause:** Between two full checks, the leaving node asked again only about holders with a new record. A loss changes no record.

**Fix:** Each node reports a count that rises when it finds a corrupt chunk, loses a segment or rebuilds its index. Each check first asks
all nodes of the section for it, and then asks about the chunks of those whose count has changed. Fingerprints of the stores would
change with every upload. Deliberate deletions do not count, since each needs five other proofs.

**Cost:** One added wire field, and one small request to each node of the section every 30 s. Holders of 0.2.0 report no count.
A corrupt copy that nobody has read is still found only by the samples.

**Tests:** `LeaveVerdict.IsWithdrawnForOneChunkThatRunningHoldersLose`. `LeaveVerdict.IsWithdrawnForALossThatNoHolderHasNoticed` shows the open case.
