# A restarted ledger let the minority of a partition attest

**Found by:** an independent tester (a model), membership.

**Symptom:** The ledger reached both sides. After its restart, the minority signed receipts.

**Cause:** The ledger dialled only the nodes of its censuses, which were in memory. The first census of a process finds one side, and one that reached no node erased them too.

**Fix:** The ledger remembers each node for 72 hours, and keeps them in its `peers.cache`.

**Cost:** That file has up to 50,000 nodes instead of a sample of 256, and is decoded at each start. That was not measured in a large network.

**Tests:** `test_restarted_ledger_confirms_no_minority.py`, `LongPartition.MinorityDoesNotAttestAfterACensusThatReachedNoNode`.
