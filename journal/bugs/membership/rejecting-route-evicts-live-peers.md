# A node with a `blackhole` or `prohibit` route evicted its live peers

**Found by** an independent tester (a model), after the fix for a missing route. A VPN's kill switch installs such routes.

**Cause.** They fail a dial with `EINVAL` and `EACCES`, which counted as the peer's refusal.

**Fix.** Both count as a missing route, and so like a dropped dial.

**Test:** `tests/faults/membership/test_node_with_rejecting_route_keeps_its_table.py`.
