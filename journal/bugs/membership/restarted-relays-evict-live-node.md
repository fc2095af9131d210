# A restart of all its relays evicted a live node

**Found by:** a review of the project's records (a model).

**Symptom:** 3 s without a relay evicted it, and a copy went to the next rank.

**Cause:** A restarted relay has no reservations, and its refusal counted as if the node had died.

**Fix:** For its first 29 s, in which every relayed node renews, a relay answers `busy` for an unknown node.

**Tests:** `RelayedNodeTest.RestartOfAllRelaysDoesNotEvictTheNode`.
