# Chunks that were never sent under 0.1.0 count as lost (open)

**Found by** an independent tester (a model), operators.

**Symptom.** `at_risk_share` stays above 0 after the upgrade.

**Cause.** The books of 0.1.0 do not say which paid chunks were sent.

**Fix.** None. A chunk that was never sent and one that was lost before or during the upgrade have the same
row and no copy. Marking all old payments as unconfirmed would hide such losses, which is the worse error.
Repeating the cancelled `put` clears the count.

**Tests.** `tests/faults/operators/test_upgrade_counts_unsent_as_lost.py`.
