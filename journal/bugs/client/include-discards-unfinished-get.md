# `get --include` discarded an unfinished `get`

**Found by:** an independent tester (a model), client.

**Symptom:** The partial files and the mark of an interrupted `get` were gone, and it could not resume.

**Cause:** Any run for the same upload counted as the completion of all earlier ones.

**Fix:** The marker's name has a hash of the patterns. A run completes the markers with its own patterns, and a run
without patterns all of that upload.

**Tests:** `tests/faults/client/test_include_keeps_unfinished_get.py`,
`RestoreTest.SelectionCompletesOnlyItsOwnRestore`.
