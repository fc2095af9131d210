# A node without a route evicted its live peers within seconds

**Found by** an independent tester (a model), membership.

**Cause.** "Network unreachable" counted as a refusal by the peer, and two refusals evict.

**Fix.** It counts as a dropped dial, and the probe lasts its whole timeout, so it counts only if another node was heard meanwhile. Pending siblings, the ledger and clients already treat both alike.

**Cost.** A dead host whose router reports it is evicted as late as one that drops packets.

**Test.** `test_node_without_route_keeps_its_table.py`.
