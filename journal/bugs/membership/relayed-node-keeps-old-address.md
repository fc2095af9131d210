# A relayed node kept its old address, so hole punches dialled another host

**Found by** an independent tester (a model), membership.

**Cause.** The record changed only with the failure domain.

**Fix.** It also takes an address at which all its relays see it, unless that comes from a pool.

**Tests.** `RelayedNodeTest.RecordFollowsANewAddressInTheSameSubnet`; `test_relayed_node_publishes_new_address_in_its_subnet.py`.
