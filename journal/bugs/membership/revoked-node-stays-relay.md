# A revoked node stayed a relay

**Found by:** an independent tester (a model), membership.

**Symptom:** 15 minutes after their eviction, three revoked nodes were still a node's only relays.

**Cause:** Neither end of a reservation, nor the list of contacts, looked at the revocations.

**Fix:** A node drops revoked relays and contacts, and chooses none. A revoked node grants no reservation, and a relay
passes nothing to a revoked node. A record names its relays by key and not by id, so callers rely on the relayed node to
replace them.

**Tests:** `tests/faults/membership/test_revoked_relay_is_replaced.py`,
`RelayedNodeTest.RevokedRelaysAreReplacedAndNoLongerCalled`.

**Still open:** `PeerTransport::try_relays` calls a revoked relay that an old record names.
`RelayedNodeTest.RevokedRelayOfAnOldRecordIsNotCalled` is expected to fail. No fix was attempted: callers know revoked
nodes by id and relays by key, so it probably needs a change of a signed format.
