# replayed-unfreeze-is-refused

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** After a restore, a repeated `unfreeze` is wrongly refused while the nodes are down (a regression).

**Cause:** every freeze of the backup stays marked until a checkpoint is adopted.

**Fix:** open. Proposed: refuse only after a checkpoint is adopted.

**Tests:** `tests/faults/operators/test_replayed_unfreeze_is_refused.py`, which is expected to fail.
