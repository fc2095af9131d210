# The only recovery kit could be uploaded with a card, and erased

**Found by:** an independent tester (a model), the pages.

**Symptom:** A kit that was saved onto a card went into its link, and the card was SAFE TO ERASE. A verdict with exclusions also
did not say how much they covered.

**Cause:** Nothing examined a source for the kit.

**Fix:** `put` and `verify --source` refuse, by name, a file of up to 64 KiB whose first 4 KiB have a key of this account. A
verdict counts the files and bytes of its skipped paths.

**Cost:** One more walk, and one read of each small file.

**Tests:** `EraseVerdictTest.SourceWithTheRecoveryKitIsRefusedByName`, `VerdictCountsTheExcludedFiles`.
