# A `backup` whose terminal closed left a partial copy

**Found by** an independent tester (a model), operators.

**Symptom.** `NAME.partial-*` stayed for good.

**Cause.** Only SIGINT and SIGTERM removed it.

**Fix.** SIGHUP does too. A backup locks its partial directory, and removes the unlocked ones beside it, which
covers SIGKILL and a power loss.

**Tests.** `tests/faults/operators/test_backup_hangup_leaves_no_partial_copy.py`.
