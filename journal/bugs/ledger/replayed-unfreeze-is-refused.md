# A repeated `unfreeze` was refused while the nodes were down

**Found by** an independent tester (a model) of other fixes.

**Symptom.** After a restore the account stayed frozen (a regression).

**Cause.** Every freeze of the backup counted as the last known state until a checkpoint was adopted.

**Fix.** Only a freeze that the nodes report counts. The [change log](../../decisions/ledger-change-log.md) returns the `unfreeze` by itself.

**Tests.** `tests/faults/operators/test_replayed_unfreeze_is_accepted.py`.
