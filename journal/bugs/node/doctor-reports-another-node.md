# `doctor` reported another node

**Found by:** an independent tester (a model), review.

**Symptom:** For an unmounted disk, `doctor` and `status` succeeded with the figures of the node on the
default port.

**Cause:** Without a readable identity, any node's answer was accepted.

**Fix:** With a data directory, the commands need its identity or the `node_id` setting.

**Cost:** `--data-dir` needs a user who can read that directory.

**Tests:** `test_doctor_reports_no_other_node.py` in `tests/faults`.
