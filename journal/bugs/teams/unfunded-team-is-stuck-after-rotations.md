# A full team without money cannot even remove a member

**Found by:** an independent tester (a model), teams.

**Symptom:** After six `key rotate`, each command of an owner failed with `insufficient_funds`.

**Cause:** The automatic replacement of the catalog secret exceeded the roster's size limit, and its error ended the command.

**Fix:** That refusal is a warning, and a roster that does not grow is always accepted. Such a team has no footage.

**Test:** `TeamTest.UnfundedTeamAtItsSizeLimitCanRemoveMember`.
