# `restore` could not read a backup on a read-only mount

**Found by** an independent tester (a model), operators.

**Symptom.** It failed with "unable to open database file".

**Cause.** SQLite needs side files for a database in WAL mode.

**Fix.** `restore` and `check --offline` open a file without a log as immutable.

**Tests.** `tests/faults/operators/test_read_only_backup_can_be_restored.py`.
