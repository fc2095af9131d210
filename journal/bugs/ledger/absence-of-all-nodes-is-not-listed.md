# `nodes --absent-for` listed none while all nodes were off

**Found by** an independent tester (a model), operators' tools.

**Cause.** A census that reaches no node records no failure, so that the ledger's own outage does not alert every volunteer.

**Fix.** The command then counts from the last contact. Alerts still need a recorded failure.

**Test.** `test_nodes_lists_absence_of_all_nodes`.
