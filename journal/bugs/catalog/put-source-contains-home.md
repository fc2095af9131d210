# A source that contains the home could never be saved

**Found by:** an independent tester (a model), reports.

**Symptom:** Every run ended with `source_changed`.

**Cause:** The command itself writes to the home.

**Fix:** The home is skipped and listed. It denies the verdict until it is excluded, because it has the secret.

**Tests:** `tests/faults/client/test_put_handles_source_that_contains_home.py`.
