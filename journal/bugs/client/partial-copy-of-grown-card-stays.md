# The hidden partial copy of a card that had grown stayed for ever

**Found by:** an independent tester (a model), drives.

**Symptom:** The repeat was refused as `disk_full`, on a drive that showed no file.

**Cause:** The staging directory is named after the whole listing.

**Fix:** A copy takes over an unused staging directory that has only parts of its card. It names the others in a warning and in
`disk_full`. The directory is now removed under its lock, a share without locks is accepted as by `get`, and `LockFile` checks
that its path still names the locked file.

**Considered:** Naming the directory after the path would let the next card delete what may be all that is left of a dead one.

**Tests:** `tests/faults/client/test_killed_copy_of_grown_card_frees_its_staging.py`;
`CopiedCardTest.PartialCopyOfAnotherCardIsKeptAndNamed`, `LockFileTest`.
