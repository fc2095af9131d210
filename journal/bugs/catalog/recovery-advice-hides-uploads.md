# The advice after a failed recovery hid uploads

**Found by:** an independent tester (a model), client.

**Symptom:** `init` advised `key rotate`, which advised `unfreeze --key`. Uploads under the pending secret
were then not listed.

**Cause:** `key rotate` ignored pending secrets that were only in the kit, and a newer secret that it had just
adopted. A rotation recorded only the catalog key of the secret in use.

**Fix:** The advice is to repeat the failed command. `key rotate` first moves to the secret that the ledger
has, and then rotates to a new one. A rotation also records the catalog keys of all other pending secrets, so
the new kit alone reads their records.

**Cost:** One more catalog record for each unused pending secret. Records under a secret that no kit has stay
unreadable, with a warning.

**Tests:** `tests/faults/client/test_recovery_advice_restores_uploads.py`,
`test_rotation_uses_all_secrets_of_kit`.
