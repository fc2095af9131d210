# A restarted ledger counts dead nodes as live

**Found by** an independent tester (a model), membership. A regression of 8772d248.

**Symptom** 10 of 15 nodes fail for good, the ledger restarts, and 9 nodes join. The joiners report that they are isolated and refuse uploads; by the code, until 5 minutes after the restart.

**Cause** `Census::run_periodically` loads the nodes of `peers.cache` without the time of their last answer, and `LivenessService::probe_node` dates their failure from its first probe, which is within a joiner's grace period. By reading, the load also restarts the 72 hours after which the ledger forgets a node.

**Fix** None yet. Proposed: store the time of the last answer, and start both periods from it. No code was tried. By reading, `last_seen_unix_time_s` of the books is not enough for the grace period: an idle census runs every 10 minutes, so a node that has just failed can already seem absent for over 5. The time of the first failure must be stored too.

**Tests** `tests/faults/membership/test_restarted_ledger_counts_dead_nodes.py` (`known_bug`, `slow`).
