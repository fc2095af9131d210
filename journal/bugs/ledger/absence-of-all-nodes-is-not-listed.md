# `nodes --absent-for` listed none while all nodes were off

**Found by** an independent tester (a model), operators' tools.

**Cause.** A census that reaches no node records no failure, so that the ledger's own outage does not alert every volunteer.

**Fix.** The command then counts from the last contact. Alerts still need a recorded failure.

**Test.** `test_nodes_lists_absence_of_all_nodes`.

**Second fix.** Once one node returned, the census recorded a failure for the others, and their absence counted anew. A census without an answer now stores the start of each absence in a column of its own, which only this command reads.
The failure time could not be moved instead: the check for a withheld manifest takes it as proof that the node was off. The column makes format version 7. Test: `test_returned_node_keeps_absence_of_others`.

**Regression.** A tester (a model) found that this counted the ledger's own downtime, and kept an outage from a backup after a restore without the log. An outage now starts no earlier than the process, and a restore discards it.
Tests: `tests/faults/operators/test_outage_of_ledger_counts_as_no_absence.py`, `HealthTest.OutageOfAllNodesExcludesDowntimeOfLedger`.
