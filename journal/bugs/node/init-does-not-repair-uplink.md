# `init` did not repair a damaged `uplink` file

**Found by:** an independent tester (a model), operators.

**Symptom:** The node did not start and advised `init`, which succeeded and changed nothing.

**Cause:** `init` skipped the measurement where it does not affect the positions, but each start reads the
file.

**Fix:** `init` always replaces an unreadable measurement, and fails if it cannot.

**Tests:** `tests/faults/operators/test_init_repairs_uplink_file.py`.
