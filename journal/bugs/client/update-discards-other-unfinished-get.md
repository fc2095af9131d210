# `get --update` of another link discarded an unfinished `get`

**Found by:** an independent tester (a model), client.

**Symptom:** The partial files were gone, and the repeated command failed with `already_exists`.

**Cause:** A regression: all links now share one staging directory, which the first finished restore removed.

**Fix:** Each restore has one marker, of its link and argument. It removes only its own while another is left, and
warns. A directory with such a marker does not count as empty.

**Tests:** `tests/faults/client/test_update_keeps_other_unfinished_get.py`,
`RestoreTest.OtherLinkLeavesUnfinishedRestoreResumable`.
