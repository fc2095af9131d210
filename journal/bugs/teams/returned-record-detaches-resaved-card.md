# A returning record moves a card that was saved again to `Film (detached)`

**Found by:** an independent tester (a model), after the first fixes.

**Symptom:** `get Film` succeeded without two cards that were saved after the owner had accepted the record's loss.

**Cause:** A regression of the rule that such a record stays detached: the same card gives the same link, which was then listed as detached, so the later version added nothing.

**Fix:** A version may take a link that is listed only as detached. Records that have counted without a lost record are not moved when it returns, and a writer's returning upload takes no later one's name.

**Test:** `test_resaved_card_keeps_project_after_record_returns`, `TeamRecoveryTest.CardThatIsSavedAgainKeepsProjectWhenItsRecordReturns`, `ReturnedUploadTakesNoNameFromLaterOne`.
