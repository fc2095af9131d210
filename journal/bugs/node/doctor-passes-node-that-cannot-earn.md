# `doctor` passed a node with a full or an unmounted disk

**Found by:** an independent tester (a model), review.

**Symptom:** It succeeded for both, and the idle node without a disk stayed `active`.

**Cause:** The check of the state never failed, and the store's periodic maintenance only logged its errors.

**Fix:** A node without positions fails. Each failed maintenance starts a test write, whose failure withdraws
the positions.

**Tests:** `test_doctor_fails_node_that_cannot_earn.py` in `tests/faults`;
`HealthTest.ANodeThatCannotEarnFailsUnlessItIsCatchingUp`.
