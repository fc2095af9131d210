# A node counts as departed after `leave --cancel` (open)

**Found by:** a developer (a model), by reading.

**Symptom:** If the books are lost before the next census, the restored ledger serves without waiting for such nodes, which may hold proofs of payments.

**Cause:** A node reports its departure, but only a census notices its return.

**Open:** No fix was tried. The node would have to report its return before it signs receipts, also across a restart and an outage of the ledger.

**Test:** `DepartureTest.RestoreWaitsForNodesThatHaveReturnedSinceLastCensus`, expected to fail.

Three related limits are no bugs, and the administrator's guide gives the next step for each:

| Limit | Why it is necessary | Test |
|---|---|---|
| A restore waits for nodes that left while the ledger was down | They look like nodes that crashed with the only proofs | `CatchUpTest.EvictedHoldersAreAwaited*` |
| Imports and payouts need a majority of the witnesses | The absent half may have a later deposit or payout | `SmallNetworkCatchUpTest.ImportNeedsMajorityOfWitnesses` |
| A rotation that no node has is lost | Neither the backup nor a node has a trace of it | `test_lost_rotation_empties_history` |
