# The restore guide's repeated `unfreeze` readmits a removed member

**Found by:** an independent tester (a model), teams.

**Symptom:** The member paid and added cards.

**Cause:** Any `unfreeze` accepted an outdated roster.

**Fix:** Only an `unfreeze` of a team that is not frozen does, and it admits only the owners until one of them changes the roster. A removed owner regains access in that case; the ledger cannot know the lost roster.

**Test:** `TeamServiceTest.UnfreezeAcceptsRosterWhoseSuccessorNoHomeHas`, `RepeatedFreezeAndUnfreezeAcceptNoOutdatedRoster`.
