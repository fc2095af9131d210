# A repeated `unfreeze --key` failed after a later rotation

**Found by** an independent tester (a model) of other fixes.

**Symptom.** After a restore the account stayed frozen.

**Cause.** `assign_key` was idempotent only for the account's newest key.

**Fix.** During a restore it accepts any assigned or rotated key of the account, without effect. The [change log](../../decisions/ledger-change-log.md) returns the assignment by itself.

**Tests.** `tests/faults/operators/test_restore_keeps_key_assignment.py`.
