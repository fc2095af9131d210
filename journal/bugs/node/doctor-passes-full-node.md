# `doctor` passed a full node that was trying a position again

**Found by:** `make test-faults`.

**Symptom:** A node with no active position and 3.0 of 3.1 MiB used got two warnings and exit status 0.

**Cause:** A node that has released all positions takes one back to see whether it fits, and `doctor` excused every node that was syncing.

**Fix:** Without an active position, a node that has no room for another chunk fails.

**Tests:** `HealthTest.AFullNodeWithoutActivePositionFails`, `tests/faults/operators/test_doctor_fails_node_that_cannot_earn.py`.
