# Nodes that have left keep a restored ledger from serving

**Found by** an independent tester (a model), core.

**Symptom.** 3 of 8 nodes finished `leave` after the backup. After the restore, `put` ends with `ledger_unavailable` until `reconcile --ignore-absent-nodes`.

**Cause.** The ledger waits for the nodes that were online at the backup, since they may hold the only proofs of a payment. It also waits if those nodes still run, since lookups omit them.

**Fix.** A node reports the end of its hand-off to the ledger before its status shows the verdict. The ledger logs that as a change, so restored books
learn of it from the witnesses, and neither they nor the checkpoint's count expect the node. A census that finds it with positions again logs its return.
A node gets at most 16 such changes, so it cannot fill the log.

**Rejected.** The checkpoint's count of online nodes cannot replace the list, since it also omits nodes that crashed with their proofs.

**Cost.** One method, one kind of change and one column. While the ledger is down, `leave` takes 2 s longer. A node that is switched off
then, or that runs 0.2.0, looks like a crashed one, and a restore still waits for it.

**Tests.** `tests/faults/operators/test_departed_nodes_block_no_restore.py`, `DepartureTest.*`, `DepartureReporterTest.*`.
