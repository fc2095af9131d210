# A rename that returns after a restore drops a writer's later card

**Found by:** an independent tester (a model), teams.

**Symptom:** The card was in no listing, and its writer showed as REJECTED.

**Cause:** The replay refused a version whose name differed from that of its base.

**Fix:** A writer's record gets the name of its base. Only the writer's own client still refuses. This lists the dropped cards of existing catalogs again, and also covers names whose number has shifted.

**Test:** `test_returned_rename_keeps_later_writer_card`, `TeamRecoveryTest.ReturnedRenameKeepsLaterCard`, `TeamModelTest`.
