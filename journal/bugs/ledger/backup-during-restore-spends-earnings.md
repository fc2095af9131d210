# A backup from before `reconcile` made unspent earnings count as spent

**Found by** an independent tester (a model), operators.

**Symptom.** After its restore, `payout` paid 0 of 400,000 units.

**Cause.** `reconcile` sorted all replayed entries before all new ones. But such a backup has the new entries of the earlier restore,
so a replayed transfer preceded the deposit that had covered it.

**Fix.** Both are sorted by time. A replayed entry still precedes every deposit or transfer with a higher id, whatever the clock did.

**Tests.** `tests/faults/operators/test_backup_during_restore_spends_no_earnings.py`.
