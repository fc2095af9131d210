# Ranged fetches deadlocked

**Found by:** an independent tester (a model), client.

**Symptom:** `get` stayed at 0 B/s for ever after holders were busy or failed in the middle of a chunk.

**Cause:** A fetch kept the `PeerSelector` lease of each node that had supplied a block, also after that flow had failed,
and waited for the lease of another node. Such fetches waited for each other, and no retry budget ran.

**Fix:** A failed flow releases its lease and permits before the fetch waits. The other callers of `PeerSelector`
(delivery, quotes, relayed transfers) hold a lease only during its own request.

**Tests:** `tests/faults/client/test_ranged_get_ends_when_holders_fail.py`, `ReadTest.FetchesWhoseFlowsFailAfterOneBlockDoNotDeadlock`.
