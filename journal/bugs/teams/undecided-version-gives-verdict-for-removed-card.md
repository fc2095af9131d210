# After an outage, a removed card is SAFE TO ERASE

**Found by:** an independent tester (a model), teams.

**Symptom:** No node answered for the first 25 s of `put --verify`. An owner had removed the card after a writer's addition, and the command called it safe.

**Cause:** The writer's version stayed undecided for the whole command, which deferred the owner's record. Only the append of a record checked for that.

**Fix:** `check_decided` follows a link to its present version, and every lookup behind a change, `replicate_link` and `confirm_link` calls it. These validate the record again until the timeout, without the catalog's lock.

**Cost:** A change of a project with a withheld manifest fails after 5 minutes instead of 25 s.

**Rejected:** Taking an owner's later record as proof that the version was valid. A writer can name a link that an owner is going to upload.

**Test:** `test_undecided_version_denies_verdict`, `TeamOutageTest.DeferredRemovalDeniesVerdictOnEarlierLink`, `PlainPutListsUploadThatDeferredRecordHasForgotten`.
