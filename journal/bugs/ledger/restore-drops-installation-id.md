# A restore dropped a node's installation id

**Found by** an independent tester (a model) of the ledger's fixes.

**Symptom.** A node that had registered since the backup took a new identity on an empty mount point.

**Cause.** The books recovered it from its certificate first, and the replay skipped the known node.

**Fix.** The replay fills in an empty installation id.

**Tests.** `tests/faults/operators/test_restore_keeps_installation_id.py`.
