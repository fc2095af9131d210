# `restore` accepted a large unbalanced backup or damaged keys, and failed on a read-only mount

**Found by** an independent tester (a model), in the fix that verifies backups.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A backup of over 512 MiB with a wrong balance was restored | It was not verified, to save time | Each is verified, unless `--skip-check` is given, and each full backup has a checksum | `test_restore_refuses_large_unbalanced_backup` |
| With a damaged `admin.pub` or `admin.key`, the restored ledger refused its administrator | Any 32 bytes are a valid key | They must match. A backup without the administrator's `admin.key` is compared with `admin.checksum` | `test_restored_backup_accepts_its_administrator` |
| After a killed `backup --update`, a restore from a read-only mount failed with "disk I/O error" | The `-wal` file was read under an exclusive lock, which needs a writable file | It is read without locks, and a change meanwhile fails the command | `test_read_only_backup_restores_after_killed_update` |

**Cost.** A default `restore` runs all of `check`, which takes hours at billions of payments. A large full backup is read once more.
