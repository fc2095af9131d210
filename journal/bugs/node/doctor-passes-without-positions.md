# `doctor` passed a node without positions

**Found by:** an independent tester (a model), membership.

**Symptom:** After `leave` it succeeded, and said that the node earns like any other.

**Cause:** The check of the state returned at most a warning.

**Fix:** It fails for a node that is leaving, or has neither an active nor a syncing position.

**Tests:** `test_doctor_fails_without_positions.py` in `tests/faults`;
`HealthTest.ANodeThatCannotEarnFailsUnlessItIsCatchingUp`.
