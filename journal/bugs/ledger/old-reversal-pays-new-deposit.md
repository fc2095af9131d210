# An old reversal got a new deposit paid out

**Found by** an independent tester (a model) of the ledger's fixes.

**Symptom.** After a restore, `payout` paid 1,100,000 spent units (a regression of 7f047c8).

**Cause.** `reconcile` took every later row with the amount of a reversed deposit for its correction.

**Fix.** A reversal counts only until the next payment or outgoing transfer, as it does outside a restore.

**Tests.** `tests/faults/operators/test_old_reversal_pays_no_new_deposit.py`.
