# A node that only the ledger could not reach was suspended

**Found by** an independent tester (a model), operators.

**Symptom.** It went from `offline` to `suspended`.

**Cause.** A node counted as present if other nodes listed it.

**Fix.** It is present only if it has answered the last census.

**Cost.** A node that blocks the ledger earns nothing, but keeps its rank until it is revoked.

**Tests.** `SuspensionTest.NodeThatOnlyLedgerCannotReachIsNotSuspended`,
`tests/faults/operators/test_offline_node_is_not_suspended.py`.
