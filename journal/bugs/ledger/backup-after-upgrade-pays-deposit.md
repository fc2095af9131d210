# A backup right after the upgrade counted as one of 0.2.0

**Found by** an independent tester (a model), operators.

**Symptom.** After its restore, `payout` paid 200,000 units for 40,000 unspent ones.

**Cause.** A process recorded its witnesses before it stored its first checkpoint, so they stayed assumed ones until the next
lookup, 30 s later.

**Fix.** It records them again when the round of that checkpoint ends.

**Wrong guess.** Skipping an idle process's delay before it replaces witnesses changed nothing.

**Tests.** `tests/faults/operators/test_backup_after_upgrade_pays_no_deposit.py`.
