# A cancelled job paid when the ledger returned

**Found by:** a lead of an independent tester (a model), review.

**Symptom:** A job that was cancelled or paused during an outage of the ledger paid for up to 8 batches afterwards, and its cost
showed none of that until the daemon's next start.

**Cause:** The payer repeats a sent batch until it is answered, and only a run or a start wrote the job's cost.

**Fix:** Once a call of one minute has failed, the repetitions of a cancelled job's orders have no quotes, and so only ask. The
home keeps them as unanswered, as after a crash, because an earlier request may still arrive. The queue stores the charges that
are answered after a run.

**Limit:** if the ledger returns during the call that was running at the cancellation, that call pays. Ending it at once would
lose the exact answer of a ledger that is only slow.

**Tests:** `JobRunTest.CancelledJob*`.
