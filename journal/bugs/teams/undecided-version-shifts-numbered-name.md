# In an outage, `Untitled (2)` is another card

**Found by:** an independent tester (a model), after the first fixes.

**Symptom:** `get` delivered, and `forget` dropped, the wrong card.

**Cause:** A deferred rename left its old name taken, so later uploads got other numbers.

**Fix:** A writer's new upload is undecided while a name with its stem is.

**Test:** `test_undecided_version_shifts_no_numbered_name`, `TeamOutageTest.NumberThatDependsOnDeferredRenameFailsTemporarily`.
