# A node behind a container's published port admitted no relayed node

**Cause:** The port forward replaces the source of each dial-back with a local address, which never matched the subnet in the peer's record.

**Fix:** A source of a narrower scope than the advertised address is no evidence either way. The node then asks dialable siblings, as a relayed node does.
Skipping the check instead would let a peer choose its failure domain at such nodes.

**Still open, by reading:** Such a node also tells its callers that they come from the local address, so it is of no use as a server of a self-check, or for dial-backs as a relay.

**Test:** `test_node_behind_source_nat_admits_relayed_peers`.
