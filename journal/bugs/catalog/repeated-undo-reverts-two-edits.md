# The repetition of a failed `undo` reverts a second edit

**Found by:** an independent tester (a model), recorded histories.

**Symptom:** The ledger's answer was lost after its commit. The repeated command restored a second card, and a repeated `mv` or `rm` failed with `not_found`.

**Cause:** Only the run that had appended a record recognized it.

**Fix:** The home stores an edit's command and link before the append, until an edit of that project succeeds. A repetition that finds the link in the catalog only completes it, and says so. A failed edit reports what it has paid.

**Cost:** Version 5 of `state.sqlite`. Somebody who means a second `undo` after a failed one must run it twice.

**Test:** `test_repeated_undo_reverts_one_edit`, `EditTest.RepeatedEditWithLostAnswerTakesEffectOnce`.
