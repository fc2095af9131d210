# replayed-key-assignment-keeps-freeze

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** After a restore, a repeated `unfreeze --key` fails if the owner has rotated again.

**Cause:** `assign_key` is idempotent only for the account's newest key.

**Fix:** open. Proposed: accept any earlier key of the account.

**Tests:** `tests/faults/operators/test_replayed_key_assignment_keeps_freeze.py`, which is expected to fail.
