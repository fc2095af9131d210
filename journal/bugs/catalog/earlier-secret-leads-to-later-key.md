# An earlier secret led to the catalog key of a later one

**Found by:** an independent tester (a model), clients, by reading.

**Symptom:** After `init` with a kit of three secrets, the middle one decrypted a key record of the last, which was not
yet in use.

**Cause:** A resumed rotation recorded the catalog keys of all pending secrets.

**Fix:** A key record is added only for a secret that already has records, and for a later generation only if the ledger
has replaced it.

**Tests:** `tests/faults/client/test_recovery_data_stays_current.py`.
