# A repeated transfer of 0.2.0 was refused

**Found by** an independent tester (a model), operators.

**Symptom.** After the restore of a backup of 0.2.0, repeating a transfer ended with `insufficient_funds` (a regression).

**Cause.** Later payments were recovered first, and the ledger assumed that the change log has every transfer.

**Fix.** Until `reconcile`, books whose backup had no change log ignore recovered payments in a transfer.

**Cost.** As for [repeated deposits](repeated-deposit-of-previous-release-spends-earnings.md).

**Tests.** `PayoutTest.RepeatedCommandsPrecedeRecoveredPaymentsWithoutChangeLog`; `tests/faults/operators/test_repeated_transfer_of_previous_release_is_accepted.py`.
