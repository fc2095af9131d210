# A second upgrade ended a freeze

**Found by** an independent tester (a model) of the change log.

**Symptom.** An `unfreeze` from an abandoned upgrade was replayed over a later freeze under 0.2.0.

**Cause.** The conversion logged no existing freeze.

**Fix.** It logs them.

**Tests.** `tests/faults/operators/test_second_upgrade_keeps_freeze.py`.
