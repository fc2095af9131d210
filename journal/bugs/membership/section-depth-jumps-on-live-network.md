# `section_depth` jumped from 0 to 6 on a live network

**Found by** a review of the project's records (a model).

**Symptom.** `publish` allowed it while the ledger could not dial the nodes.

**Cause.** An unreachable network was taken for the upgrade from 0.1.0.

**Fix.** The jump needs books in which no census has ever seen a node.

**Tests.** `tests/faults/operators/test_section_depth_rises_stepwise_on_live_network.py`.
