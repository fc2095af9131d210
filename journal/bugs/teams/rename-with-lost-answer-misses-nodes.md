# A team's rename with a lost answer is not stored on the nodes

**Found by:** an independent tester (a model), teams.

**Symptom:** The command succeeded, and a restore undid it.

**Cause:** The records to store were those with a proof, and the repeated request gets none.

**Fix:** Appended records are kept apart from their proofs.

**Test:** `test_team_rename_with_lost_answer_survives_restore`, `TeamRecoveryTest.RenameWithLostAnswerReachesNodes`.
