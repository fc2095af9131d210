# An owner's own removal fails although it took effect

**Found by:** an independent tester (a model), teams.

**Symptom:** `permission_denied` after a lost answer.

**Cause:** The ledger refuses the repeated request of a former member.

**Fix:** The client then asks whether the account still has the team.

**Test:** `TeamTest.RepeatedRequestOfDepartedOwnerSucceeds`.
