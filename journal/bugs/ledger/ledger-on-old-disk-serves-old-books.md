# A ledger on an old disk forgot uploads silently

**Found by** an independent tester (a model), history.

**Symptom.** After a snapshot rollback, a recovered home listed no uploads and called its catalog
synchronized. `reconcile` refused to run.

**Cause.** Only `backup` marked a copy, and the scan of the nodes needed that mark.

**Fix.** Books that lack a [checkpoint](../../decisions/ledger-checkpoints.md) of the nodes are marked as restored and catch
up before they answer. `reconcile` scans any books.

**Cost.** See the design entry. The books have format version 3, and nodes serve one more method.

**Tests.** `CatchUpTest.OldDisk*`, `CatchUpTest.IntactBooksAreNotTakenForOldOnes`, `ModelTest`,
`tests/faults/operators/test_ledger_on_old_disk_replays_the_log.py`.
