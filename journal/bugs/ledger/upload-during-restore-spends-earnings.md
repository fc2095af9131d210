# An upload during a restore spent earnings instead of a deposit

**Found by** an independent tester (a model) of other fixes.

**Symptom.** An upload that preceded the repetition of a deposit made the next payout too small (a regression).

**Cause.** The restored books lacked the deposit, and `reconcile` never undid the deduction.

**Fix.** The [change log](../../decisions/ledger-change-log.md) returns the deposit before any account is served, and `reconcile` recomputes the spent earnings.

**Tests.** `tests/faults/operators/test_upload_during_restore_spends_deposit.py`, `ModelTest`.
