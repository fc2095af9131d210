# Behind a proxy with few tunnels, `verify` counted 1 copy of 7

**Found by** an independent tester (a model), connectors.

**Symptom.** With tinyproxy's `MaxClients 10` and 16 nodes, an intact upload was `under_replicated`.

**Cause.** Idle connections kept all tunnels for 60 s, and the timeouts of further dials counted against their
nodes.

**Fix.** A dial that waits 0.7 s for its tunnel closes one idle tunnel of the process. Since other users can
fill a proxy too, and a dead node looks the same, the prober counts errors against nodes only if a new
connection to a holder that has just answered succeeds. Otherwise its error names the proxy.

**Cost.** Behind a proxy, a dial to a dead node closes a few idle connections.

**Tests.** `tests/faults/connectors/test_verify_counts_all_copies_under_tunnel_limit.py` and
`test_refused_tunnels_count_as_no_lost_copies.py`.
