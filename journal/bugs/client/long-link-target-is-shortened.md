# `get` shortened a link's target

**Found by:** an independent tester (a model), client.

**Symptom:** A target with a component of over 255 bytes was silently shortened (a regression).

**Cause:** Every component of a relative target was converted like the name of an entry, also if the upload had no such
entry.

**Fix:** The target is resolved in the manifest, through other symbolic links too. Only the components that name entries
are converted.

**Cost:** A target with a name that is not portable reads the directories on its path.

**Tests:** `tests/faults/client/test_long_link_target_is_not_shortened.py`,
`RestoreTest.LinkTargetChangesOnlyInNamesOfEntries`.
