# A restore undoes a demotion that was made in a frozen team

**Found by:** an independent tester (a model), teams.

**Symptom:** A reader spent the team's money.

**Cause:** Each refusal to charge the change's record omitted that record.

**Fix:** A change that restricts anybody gets its record without a charge.

**Test:** `test_demotion_in_frozen_team_survives_restore`, `TeamServiceTest.RestrictionInFrozenTeamHasRecord`.
