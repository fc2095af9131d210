# After a lost rotation, `wallet history` was empty

**Found by:** an independent tester (a model), client.

**Symptom:** After a `key rotate` whose record no node stored, and a ledger restore, `wallet history` succeeded with no
entries (a regression).

**Cause:** `ListHistoryRequest` has no `is_rotated_key`, so the ledger takes the key for a new account.

**Fix:** With a rotated key, the command first sends `OpenAccount`, which fails with `not_found` and the remedy.
The ledger's `ListHistory`, `PutEntry`, `ListEntries` and payment requests still take such a key for a new account; their
other callers were not tested.

**Cost:** One more request.

**Tests:** `tests/faults/client/test_history_survives_lost_rotation.py`.
