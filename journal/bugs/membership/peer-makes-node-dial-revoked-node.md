# A peer could make a node dial a revoked node

**Found by:** an independent tester (a model), review.

**Symptom:** `DialNode` and `CheckReachability` dialled it for 10 of 10 requests.

**Cause:** They checked only the sender against the revocations.

**Fix:** Both refuse a revoked target or witness.

**Tests:** `tests/faults/protocol/test_peer_cannot_make_node_dial_revoked_node.py`,
`RelayedNodeTest.RevokedRelaysAreReplacedAndNoLongerCalled`.
