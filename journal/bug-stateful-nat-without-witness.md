# A stateful NAT passes the self-check if every witness has been contacted (open)

**Found by:** a review of the project's records (a model).

**Symptom:** A node with a new address and a new identity, whose NAT already has mappings for all nodes, becomes
`direct`.

**Cause:** While every node can dial it, no dial by a node tells that NAT from an open port. Treating the doubt as a NAT
would make the first nodes of a network relayed, with no relay.

**Fix:** None. The node finds out once mappings expire or other nodes join: their dials fail, and the self-check or a
[survey](bug-lan-neighbor-passes-self-check.md) notices.

**Tests:** `RelayedNodeTest.NodeBehindStatefulNatStaysRelayedAfterANewAddressAndANewIdentity` shows it.
