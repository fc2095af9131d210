# `larkspur-node-setup` inherited the umask

**Found by:** an independent tester (a model), operators.

**Symptom:** With umask 027 the service could not read its configuration.

**Cause:** The umask applied to the directories that `init` creates.

**Fix:** The script sets its own.

**Tests:** `test_setup_ignores_umask.py` in `tests/faults`.
