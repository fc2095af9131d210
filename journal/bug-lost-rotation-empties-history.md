# After a lost rotation, `wallet history` was empty

**Found by:** an independent tester (a model), client.

**Symptom:** After a `key rotate` whose record no node stored, and a ledger restore, `wallet history` succeeded with no
entries (a regression).

**Cause:** `ListHistoryRequest` has no `is_rotated_key`, so the ledger takes the key for a new account.

**Fix:** None yet.

**Tests:** `tests/faults/client/test_lost_rotation_empties_history.py`.
