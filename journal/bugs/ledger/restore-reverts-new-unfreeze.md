# Returning nodes undid a new `unfreeze`

**Found by** an independent tester (a model) of the change log.

**Symptom.** The account was frozen again (a regression).

**Cause.** The checkpoint's older freeze overrode the newer change.

**Fix.** The latest change in the log decides.

**Tests.** `tests/faults/operators/test_restore_keeps_new_unfreeze.py`.
