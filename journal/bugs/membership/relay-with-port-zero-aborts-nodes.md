# A relay with port 0 aborted the nodes that chose it

**Found by:** an independent tester (a model), review.

**Symptom:** Nodes behind NAT died with SIGABRT after they had selected a relay whose record had port 0.

**Cause:** A record's own endpoint may have port 0 or a wildcard address, and a relay's may not. The node copied one into the
other, and treated the failed validation of its own record as a bug.

**Fix:** Such a node is not selected as a relay. If a new own record is invalid for any reason, the node logs that and keeps the
previous one. No other `check_invariant` in routing or replication depends on a peer's data.

**Tests:** `tests/faults/protocol/test_relay_with_port_zero_aborts_no_node.py`;
`PeerAddressTest.AnInvalidRelayLeavesTheOwnRecordUnchanged`.
