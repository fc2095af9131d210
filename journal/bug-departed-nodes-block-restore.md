# Nodes that have left keep a restored ledger from serving

**Found by** an independent tester (a model), core.

**Symptom.** 3 of 8 nodes finished `leave` after the backup. After the restore, `put` ends with `ledger_unavailable` until `reconcile --ignore-absent-nodes`.

**Cause.** The ledger waits for the nodes that were online at the backup, since they may hold the only proofs of a payment. It also waits if those nodes still run, since lookups omit them.

**Open.** No fix was tried. The checkpoint's count of online nodes cannot replace that list, since it also omits nodes that crashed with their proofs. A fix needs a node to report
the end of its hand-off to the ledger, which would record that in the change log. The test is expected to fail.

**Tests.** `tests/faults/operators/test_departed_nodes_block_restore.py`.
