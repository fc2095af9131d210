# Witnesses that had left blocked imports after a restore

**Found by** an independent tester (a model) of the ledger's fixes.

**Symptom.** 4 of the 8 witnesses of a backup had left. `deposit --csv` (a regression of 683b483) and `payout` were refused after
`reconcile`.

**Cause.** Departed nodes still counted as voters.

**Fix.** They no longer do. Books learn of a departure only with a checkpoint that covers the payouts before it, so they do not
need that vote.

**Open.** If half of those witnesses have failed instead, both commands need `reconcile --ignore-absent-nodes`, as the error says.

**Tests.** `tests/faults/operators/test_import_after_restore_needs_no_departed_node.py`.
