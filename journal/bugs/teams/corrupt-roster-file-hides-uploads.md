# A flipped bit in a roster file hides all earlier uploads

**Found by:** an independent tester (a model), teams.

**Symptom:** `ls` listed nothing with status 0, and `put --into` forked the project.

**Cause:** The home did not verify the file's signature, and kept it while the ledger had the same version.

**Fix:** Each synchronization verifies the signature, and fetches a damaged roster again. Without the ledger, an owner's undecryptable record fails the listing.

**Test:** `test_corrupt_roster_file_hides_no_upload`, `TeamRecoveryTest.LedgerReplacesRosterFileWithAnyFlippedBit`.
