# A home is lost before its rotated kit is copied

**Found by:** a review of a related fix (a model).

**Symptom and cause:** the rotation disables the old kit while the new one exists only in the home. The treasurer's `unfreeze --key` returns the account, but not the uploads since.

**Fix:** none has been tried yet.

**Tests:** `tests/faults/client/test_home_lost_after_rotation.py`, which is expected to fail.
