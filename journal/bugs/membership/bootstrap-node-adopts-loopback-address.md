# Bootstrap nodes took their address from the hosts file

**Found by:** an independent tester (a model), membership.

**Symptom:** With Debian's line `127.0.1.1 NAME`, three of five new networks stayed `probing` for ever.

**Cause:** A node called itself by its bootstrap name, took the dialled address as its own, and never revised it. Any caller could
set that first address. The same line also permitted dials to loopback addresses.

**Fix:** Only another registered node can supply the first guess, and a loopback address only over loopback. While the node is
`probing`, each node that it calls corrects the guess. A bootstrap name permits local addresses only if all names resolve to such.

**Tests:** `tests/faults/membership/test_bootstrap_node_ignores_loopback_address.py`; `PeerAddressTest` in `tests/membership/`.
