# A departure reached no witness on an idle ledger

**Found by** an independent tester (a model) of the ledger's fixes.

**Symptom.** A restore still waited for nodes that had left, unless another change had followed, or after `leave
--ignore-damaged`.

**Cause.** No checkpoint followed the report; both first tests uploaded a file after it. A node with damage never reported.

**Fix.** The report stores a checkpoint, and is sent once the intact chunks are handed off.

**Tests.** `tests/faults/operators/test_restore_waits_for_no_departed_node.py`.
