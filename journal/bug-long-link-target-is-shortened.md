# long-link-target-is-shortened

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** `get` silently shortens a symbolic link's target that has a component of over 255 bytes (a regression).

**Cause:** `OutputTree::convert_link_target` converts components without checking the manifest.

**Fix:** open. Proposed: convert only components that name an entry of the upload.

**Tests:** `tests/faults/client/test_long_link_target_is_shortened.py`, which is expected to fail.
