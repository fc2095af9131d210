# A rotation ended a running `put` with a permanent error

**Found by:** an independent tester (a model), client.

**Symptom:** `put` ended with `permission_denied` and the advice to run `init`, although the same command resumed.

**Cause:** A command reads the secret once.

**Fix:** If the ledger refuses a command and the home has another secret by then, the error is `busy`.

**Tests:** `tests/faults/client/test_running_put_survives_rotation.py`.

**Attempts:** The first fix compared only the home's secret, and the test failed under load: the ledger refuses the old
secret before the home adopts the new one. A new pending secret now counts too.
