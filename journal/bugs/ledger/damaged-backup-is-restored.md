# A damaged backup passes `check --offline` and is restored

Found by an independent tester (a model), operators' tools. One flipped bit changed a balance, because `restore` verified only SQLite's structure. A damaged `ledger.key` passed the check and failed the restore.

`backup`, `backup --update`, `check --offline` and `restore` now share one verification: the keys, all of `check`, the log's hashes, and `database.checksum` for the columns that no invariant covers.
A written backup that fails stays, since it is better than none; `restore --skip-check` takes it. Cost: some seconds. Large backups [followed later](restore-accepts-unusable-backup.md).

Tests: `test_restore_refuses_unbalanced_backup`, `test_checked_backup_can_be_restored`.
