# A wider `--include` left the staging directory

**Found by:** an independent tester (a model), client.

**Symptom:** A `get` that was resumed with one more pattern succeeded, but stayed marked as unfinished (a regression).

**Cause:** Only an equal set of patterns completed a marker.

**Fix:** The marker has a hash of each of up to 20 patterns, and any superset completes it.

**Tests:** `tests/faults/client/test_wider_include_removes_staging_area.py`.
