# `backup` as root blocked later backups

**Found by** an independent tester (a model), operators.

**Symptom.** It created `backups/` for root in the service's directory.

**Cause.** It lacked the check of the other commands.

**Fix.** It refuses root for a destination inside that directory.

**Tests.** `tests/faults/operators/test_backup_as_root_blocks_no_later_backup.py`.

`check --offline` does not refuse root. After a complete run it leaves no file of root (`test_offline_check_as_root_leaves_no_root_owned_file.py`).
