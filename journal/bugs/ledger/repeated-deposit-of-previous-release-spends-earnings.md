# Repeated commands of 0.2.0 counted as new ones

**Found by** an independent tester (a model) of the change log.

**Symptom.** After the restore of a backup of 0.2.0, a payout was too small and a repeated transfer was refused (regressions).

**Cause.** The ledger assumed that every lost command is in the change log.

**Fix.** Books whose backup had no witness with a log take deposits and transfers for repeated ones until `reconcile`.

**Cost.** In such a restore, a new transfer can overdraw, and a new deposit can replace spent earnings. Nothing tells the two cases apart.

**Tests.** `PayoutTest.RepeatedCommandsPrecedeRecoveredPaymentsWithoutChangeLog`;
`tests/faults/operators/test_repeated_*_of_previous_release_*.py`.

**Why the cost has no fix.** `PayoutTest.NewTransferWithoutChangeLogDoesNotOverdraw` and `PayoutTest.NewDepositWithoutChangeLogIsNotPaidOut`
are expected to fail. They have the books and the amounts of the test above, and need the opposite results. Release 0.2.0 left no trace of a
deposit or transfer on any node, so only the administrator knows whether a command is new, and says so by entering it after `reconcile`.
