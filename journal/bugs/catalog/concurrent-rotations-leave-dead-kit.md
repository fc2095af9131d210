# Two rotations of one home left a dead kit

**Found by:** an independent tester (a model), clients.

**Symptom:** Both succeeded and `--kit-copy` had a disabled kit, or `secret.key` went back to the old secret.

**Cause:** No lock covered reading and replacing these files.

**Fix:** Each writer holds `secret.key-lock`; `key rotate` until it exits.

**Cost:** A second writer gets `busy` after 3 s.

**Tests:** `tests/faults/client/test_concurrent_rotations_leave_valid_kit.py`.
