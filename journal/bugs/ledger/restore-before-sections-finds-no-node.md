# A backup from before `section_depth=2` rejected every node

**Found by** an independent tester (a model), operators.

**Symptom.** `reconcile` failed for good with `network_unreachable`.

**Cause.** The ledger asked for a newer network file only after a lookup, which needs that file.

**Fix.** It asks all bootstrap nodes directly before each scan, and after a failed first lookup.

**Tests.** `tests/faults/operators/test_restore_before_sections_finds_nodes.py`.
