# `doctor` passed a node that stayed syncing

**Found by:** a review of a related fix (a model).

**Symptom and cause:** `syncing` was only a warning, however long the downloads had stalled.

**Fix:** `doctor` fails for a syncing node whose downloads have all failed for 20 s, or that has neither fetched a chunk nor activated a position for 6 minutes.

**Cost:** `/status` has the new key `is_fetching_stalled`.

**Tests:** `HealthTest.ANodeWhoseCatchUpHasStalledFails`, `BlockedFetches.*`, `test_doctor_fails_stalled_node.py`.
