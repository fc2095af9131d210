# An honest version is detached, and a withheld one is not after a restart

**Found by:** a reviewer (a model), by reading.

**Symptom:** If its holders were offline and its group had been offline between two censuses, a saved version became `NAME (detached)`. After a restart of the ledger, or 72 hours,
a withheld one blocked its project's name until an owner acted.

**Cause:** The ledger reconstructed the group at the record from what its process remembered of the censuses, and took that group's denial for proof.

**Fix:** It ranks nothing, and uses only its database. A chunk that a census has seen is never attested, and one that the team has not paid for was never saved. For any other, all
nodes of the section that were online at the record must deny it or have been asked by a later census, except for two. A team's report of a saved chunk no longer ends the census's search for it.

**Rejected:** Trusting that report: a changed client could then block any name. Storing the online times: that keeps the wrong detachment. A list of the manifest's chunks in each
append: a writer would pose as a client of 0.4.0.

**Cost:** The census asks the nodes once about each chunk of a team. A manifest that was saved and then lost needs an owner's `repair --all --accept-lost-records`. So does a withheld one while three nodes
of its section have been offline since within 10 minutes of its record.

**Second fix:** An independent tester (a model) made all copies unreadable before the next census. The nodes unlisted and then denied them (`test_unreadable_segments_detach_no_version`). A writer now has the ledger
look for the chunks that its own comparison has read before it appends the record, which costs a request and a logged write (`LedgerSeesManifestBeforeItsRecord`).

**Third fix:** That gap stayed for a writer of 0.4.0, and if that request failed. Its cause was in the node, which denied a chunk that it had only unlisted. It now tells the ledger that its copy is damaged, or that
a segment with unknown chunks is unreadable, and neither is a denial (`UnlistedCopiesOfUnseenManifestAreNotAttestedAsAbsent`; the fault test with a writer of 0.4.0 depends on the census's timing, and passed in its one run without the fix). Where writer and nodes are all of 0.4.0, no changed program takes part.
A ledger that looks for the team's latest payments at each append was rejected: one journal entry has minutes of them, and it cannot tell which are the manifest.

**Open:** Those three nodes may be far from the chunk (`WithheldChunkIsAttestedWhileDistantNodesAreOffline`, expected to fail). Ignoring them by rank is the design that detached an honest version: a distant node signs
if the nearer ones are offline, catching up or without the band, and the ledger records none of that between censuses. A fix needs the receipts' signers in each append, from a writer who is not trusted. None was built.

**Tests:** `TeamForgeryTest.VersionThatLedgerHasSeenIsNotDetached`, `ChunkIsNotAttestedWhileItsPossibleHoldersAreOffline`, `WithheldManifestIsDecidedAfterRestartOfLedger`,
`ManifestThatIsPaidAndReportedButWithheldIsDecidedAfterRestart`.
