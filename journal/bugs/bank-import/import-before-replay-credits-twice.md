# An import before the replay credited a transfer twice

**Found by** an independent tester (a model) of the change log.

**Symptom.** A manual deposit and its row in the export were both credited.

**Cause.** The books lacked the manual deposit when the import looked for one.

**Fix.** An import waits until witnesses have answered, which includes the replay.

**Cost.** No import while the ledger reaches no node.

**Failed attempt.** The replay reversed the manual deposit, which [lost money](../ledger/replay-reverses-separate-deposit.md).

**Tests.** `tests/faults/operators/test_import_before_replay_credits_once.py`.
