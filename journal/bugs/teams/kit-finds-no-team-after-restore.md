# After a restore, a member's kit leads to no team

**Found by:** an independent tester (a model), teams.

**Symptom:** A recovered home listed no team, although the member had used it since the restore.

**Cause:** A home joined again only after a refusal.

**Fix:** The team's state says whether the caller has joined. A returning record also marks its author as joined.

**Rejected:** Joining all members of a returned roster. Anyone could then put a team with a chosen name into another's home.

**Test:** `test_kit_restores_team_joined_after_backup`, `TeamRecoveryTest.KitOfLostComputerFindsTeamOfItsCards`.
