# A change of a copied card was forgotten if a command saw it by another path

**Found by:** an independent tester (a model), plain use, by reading.

**Symptom:** After a `put` of a subdirectory had seen a new clip, the removed card still got its verdict.

**Cause:** Only a successful scan of exactly the record's path examined the card.

**Fix:** Each scan, also one that fails, examines the unfinished cards at, above and below its path. A card at another mount point
is still not recognized.

**Tests:** `CopiedCardTest.ChangeSeenThroughASubdirectoryDeniesTheVerdict`.
