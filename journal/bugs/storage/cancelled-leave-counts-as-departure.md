# A node counts as departed after `leave --cancel`

**Found by:** a developer (a model), by reading.

**Symptom:** If the books are lost before the next census, the restored ledger serves without waiting for such nodes, which may hold proofs of payments.

**Cause:** A node reports its departure, but only a census notices its return.

**Fix:** A node that may have reported a departure reports its return within a second of the cancellation, and retries until the ledger answers.
After a restart, the intent file shows that it may have.

**Cost:** A node that has ever cancelled a `leave` sends one report at each start.

**Limit:** Receipts do not wait for the report, so the bug remains while the node cannot reach the ledger.

**Tests:** `tests/faults/operators/test_cancelled_leave_ends_departure.py`, `DepartureReporterTest.ReportsReturn*`, `DepartureTest.*SinceLastCensus`.

Three related limits are no bugs, and the administrator's guide gives the next step for each:

| Limit | Why it is necessary | Test |
|---|---|---|
| A restore waits for nodes that left while the ledger was down | They look like nodes that crashed with the only proofs | `CatchUpTest.EvictedHoldersAreAwaited*` |
| Imports and payouts need a majority of the witnesses | The absent half may have a later deposit or payout | `SmallNetworkCatchUpTest.ImportNeedsMajorityOfWitnesses` |
| A rotation that no node has is lost | Neither the backup nor a node has a trace of it | `test_history_survives_lost_rotation` |
