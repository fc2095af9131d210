# A relayed node kept advertising the old address of a relay

**Found by:** a developer (a model), with the scenario `partitions`.

**Symptom:** Two relays of a node changed their addresses, and its record named the old ones for another 100 s. A healthy peer evicted it.

**Cause:** Connections are found by key. Once the node had admitted the relay at its new address, renewals succeeded over that connection,
and a failed dial of the old address counted as a slow relay.

**Fix:** A renewal uses the relay's current record from the table.

**Cost:** None known.

**Tests:** `RelayedNodeTest.RouteFollowsARelayToItsNewAddress`.
