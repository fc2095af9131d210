# After interruptions, `cost` was below the debit

**Found by:** an independent tester (a model), history.

**Symptom:** Seen in 3 of 1,444 uploads. The causes are from reading.

**Cause:** The set of chunks whose charge was never answered was only in memory, so a second interruption lost
it. A chunk could also be sent before its payment was durable in the home, and then looked like another
upload's.

**Fix:** The home stores which upload has each prepaid chunk's charge, and commits that before the chunk is
sent.

**Cost:** Each transfer waits for one group commit.

**Tests:** `StateDatabaseTest.UnansweredChargeCountsOnceAfterSeveralInterruptions`.

**Mutation check:** The test fails if `record_transfer` does not count an unanswered charge.
