# An import before the replay credited a transfer twice

**Found by** an independent tester (a model) of the change log.

**Symptom.** A manual deposit and its row in the export were both credited.

**Cause.** The books lacked the manual deposit when the import looked for one.

**Fix.** The replay makes the same comparison, reverses the manual deposit and logs a warning.

**Cost.** If they were two transfers of one amount, the treasurer has to undo that reversal.

**Tests.** `tests/faults/operators/test_import_before_replay_credits_twice.py`.
