# A later `rm`, `mv` or `undo` succeeds without effect

**Found by:** an independent tester (a model), after the first fixes.

**Symptom:** An edit had lost its answer and was not repeated. The same command for a later card then had status 0 and changed nothing.

**Cause:** A regression of the completion of repeated edits, which matched only the command and the project.

**Fix:** If the source path exists again, or a later edit exists for an `undo`, the command fails once with `already_exists`.

**Rejected:** Applying the command. A true repetition would then remove a card that another computer has added.

**Test:** `test_new_edit_takes_effect_after_unanswered_one`, `EditTest.UnansweredRemovalRepeatedForLaterCardFailsOnce`.
