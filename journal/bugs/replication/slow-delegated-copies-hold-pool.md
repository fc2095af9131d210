# Slow delegated copies held the payload pool

**Found by:** a review of the project's records (a model).

**Symptom:** A slow receiver could keep the common part of the pool, on which four classes of traffic depend.

**Cause:** An overdue copy left the uplink window but kept its chunk, and a delegated one was never abandoned.

**Fix:** At most four delegated copies are overdue at once. Further ones fail, and their coordinator sends
them itself.

**Cost:** An abandoned copy is sent again.

**Tests:** `NodeTest.SlowDelegatedCopiesLeaveThePoolToOthers`.

The test fails without the limit: the copies hold 11 MiB instead of at most 5.
