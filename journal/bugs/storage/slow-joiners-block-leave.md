# Slow joiners kept `leave` from finishing

**Found by** an independent tester (a model), storage.

**Symptom.** With four joiners at 64 KiB/s, most chunks were unproved after 300 s, although each had 7 other copies.

**Cause.** Proofs, their verification and the scrubber read in the payload class of background transfers, whose one permit a slow joiner
holds for a minute.

**Fix.** All three use the class of possession proofs, whose permits wait for no link.

**Tests.** `Leaving.IsNotDelayedByJoinersOnSlowLinks`; `tests/faults/storage/test_leave_finishes_despite_slow_joiners.py`.
