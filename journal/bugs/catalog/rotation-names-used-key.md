# `key rotate` kept naming a key that the treasurer could not assign

**Found by:** an independent tester (a model), clients.

**Symptom:** `unfreeze --key` failed with "already belongs to an account" for each repetition.

**Cause:** The home reused its next secret after the ledger had replaced it.

**Fix:** A rotation is resumed only if the ledger has not replaced its secret. See
`bug-repeated-rotation-disables-kept-kit.md`.

**Tests:** `tests/faults/client/test_refused_rotation_names_assignable_key.py`.
