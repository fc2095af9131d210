# Chunks that were sent after `reconcile` were never debited

**Found by** a review of the project's records (a model).

**Symptom.** An upload that ran through a restore cost 2,300 units, and the books debited 600.

**Cause.** The nodes were scanned once.

**Fix.** The ledger scans them again for a week, at intervals of an eighth of the time since the restore, and
of at least one second per node.

**Cost.** About 20 more scans at 30,000 nodes.

**Tests.** `tests/faults/operators/test_reconcile_recovers_prepaid_chunks.py`.
