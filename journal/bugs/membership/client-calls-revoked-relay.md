# Clients and the ledger called a revoked relay that an old record named

**Found by** a review of the project's records (a model).

**Cause.** A record names its relays by key, and a revocation named only the node's id, which is a salted hash of the key. Only a node that had had the relay as its peer could connect the two.

**Fix.** The ledger adds the key to each revocation, also to the earlier ones, which it signs anew at each start. All callers skip such a relay.

**Cost.** 34 bytes for each revocation, in a field that 0.4.0 ignores. A record whose relays are all revoked is unusable until its node has replaced them.

**Test.** `RevokedRelayTest.ClientDoesNotCallIt`.
