# Without the ledger, `leave` told a log replica's operator to delete it

**Found by** an independent tester (a model), payments.

**Cause.** A node counted as a replica only for 2 minutes after an append, and only in memory.

**Fix.** The ledger's answer about the node's earnings says whether it is a replica, while the log has a majority. Without such an answer from the last minute, a node with a log file is one.

**Cost.** A former replica cannot finish `leave` while the ledger is down. That it could not [under a ledger of 0.4.0](../storage/leave-refuses-beside-earlier-release.md) was a bug.

**Tests.** `ReportedStatusTest.NodeWithALogIsAReplicaUntilTheLedgerDeniesIt`; `test_leave_keeps_replica_during_ledger_outage.py`.
