# include-discards-unfinished-get

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** `get --include` discards an interrupted full `get`, which then cannot resume.

**Cause:** `StagingArea::Owner` ignores the include patterns.

**Fix:** open. Proposed: record the selection in the marker.

**Tests:** `tests/faults/client/test_include_discards_unfinished_get.py`, which is expected to fail.
