# A repeated payout skipped the check for another copy

**Found by** an independent tester (a model), operators.

**Symptom.** Two copies refused their concurrent payouts, and both confirmed them when the commands were repeated.

**Cause.** Only a new payout was checked. An automatic retry after a lost reply sends the same request, and was not checked either.

**Fix.** Restored books do not confirm their last payout, new or not.

**Cost.** After a restore, the last payout can be printed again only after `reconcile`.

**Tests.** `tests/faults/operators/test_repeated_payout_keeps_exclusion.py`.
