# A restarted ledger counts dead nodes as live

**Found by** an independent tester (a model), membership. A regression of 8772d248.

**Symptom** 10 of 15 nodes fail for good, the ledger restarts, and 9 nodes join. The joiners report that they are isolated and refuse uploads; by the code, until 5 minutes after the restart.

**Cause** `Census::run_periodically` loads the nodes of `peers.cache` without the time of their last answer, and `LivenessService::probe_node` dates their failure from its first probe, which is within a joiner's grace period. By reading, the load also restarts the 72 hours after which the ledger forgets a node.

**Fix** The census keeps one time per node, that of the first failed census or probe since its last answer, and stores it in the books. The grace period and the 72 hours both start there. A census dials every known node without such a time, so a new process does not take the other side of a partition for failed. A census that reaches no node sets no time.

**Rejected** `last_seen_unix_time_s`: an idle census runs every 10 minutes, so a node that has just failed can already seem absent for over 5.

**Cost** One column in version 3 of the books, and one write when a probe finds a change. Nodes that fail while the ledger is down still get their 5 minutes from its start.

**Tests** `tests/faults/membership/test_restarted_ledger_counts_no_dead_nodes.py` (`slow`), `LivenessTest.*`.
