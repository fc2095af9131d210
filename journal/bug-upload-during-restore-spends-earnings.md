# upload-during-restore-spends-earnings

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** An upload during a restore, before a deposit is repeated, spends earnings, so the payout is too small (a regression).

**Cause:** `deduct_spent_earnings` applies during a restore, and `reconcile` never undoes it.

**Fix:** open. Proposed: recompute spent earnings in `reconcile`.

**Tests:** `tests/faults/operators/test_upload_during_restore_spends_earnings.py`, which is expected to fail.
