# Two instances got the same status port

**Found by:** an independent tester (a model), operators.

**Symptom:** The second service failed with "Address already in use".

**Cause:** Both ports came from one index, which only the `listen` lines decided.

**Fix:** Each port is the first that appears in no node's `listen` or `status_listen`, and not in the
arguments.

**Tests:** `test_setup_instances_get_distinct_status_ports.py` in `tests/faults`.
