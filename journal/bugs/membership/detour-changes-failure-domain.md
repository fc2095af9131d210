# A detour made a relayed node's failure domain a whole /16

**Found by:** an independent tester (a model), through a receipt of rank 6 in a recorded history.

**Cause:** The target of a detour sees the address of the sibling that carries the ping, and reported it as the sender's. Two subnets of one /16 looked like a pool of addresses,
so in a network within one /16 the node was in almost no group.

**Fix:** Only the answer to a direct ping gives an observed address.

**Test:** `RelayedNodeTest.DetourDoesNotChangeFailureDomain`.
