# `larkspur-node-setup` left a linked data directory to root

**Found by:** an independent tester (a model), operators.

**Symptom:** The service could not open `identity.json`.

**Cause:** `chown --recursive` does not follow its operand. `RequiresMountsFor` would not have waited for the
link's disk either.

**Fix:** The script records the resolved path, and checks that the service's user can read the identity.

**Tests:** `test_setup_handles_linked_data_directory.py` in `tests/faults`.
