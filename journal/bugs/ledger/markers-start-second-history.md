# Two markers for one restarted replica counted as a restore

**Found by** `accounts-campaign`, in seed 4730.

**Symptom.** Payouts were frozen although nothing was lost. A database had gone back under a running process, and one of three replicas had restarted.

**Cause.** Two processes were in one term, on two copies of the database. Each appended a marker, the control entry that admits a restarted replica. Markers had a random nonce and the current time, so they
differed, and each reached another replica. The election could not tell which of the two histories was committed.

**Fix.** A marker's nonce is the replica's incarnation, and its time that of the preceding entry. Both copies then write the same entry. It is still written after the replica's start, which is all that the admission needs.

**Wrong guess.** That the two histories had different transactions, and the model's bound was too tight.

**Rejected.** Ignoring a history of markers alone in the election. A read can be confirmed at a marker, so that would give up the log's first invariant.

**What no election can decide.** If the two histories do have different transactions, and the third replica has restarted, the term still counts as a restore. That replica may have confirmed either one and returned with an old disk. Anything else could miss a loss.

**Cost.** None; the format is unchanged.

**Tests.** `LogWriterTest.MarkersOfTwoCopiesStartNoSecondHistory`, `ConcurrentMarkers/ModelTest.*`. The fix removes a random draw, which shifts every trace; seed 4730 also passed with that draw kept.
