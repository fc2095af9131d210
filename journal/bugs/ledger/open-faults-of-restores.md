# Three faults of restores that are still open

**Found by:** an independent tester (a model), in the fix that verifies backups. No fix has been tried. Each test is an expected failure.

| Symptom | Cause | Test |
|---|---|---|
| A backup with a damaged `admin.pub` or `admin.key` is restored, and the ledger then refuses its administrator | The checksum covers only the database, and `restore` does not verify the keys | `test_restored_backup_accepts_its_administrator` |
| After a killed `backup --update`, a restore from a read-only mount fails with "disk I/O error" | A `-wal` file without its `-shm` file needs a writable database | `test_read_only_backup_restores_after_killed_update` |
| One lost replica disk and a restart expire all unused invitations, although the database is intact | Every election that counts as a restore expires them, so that none that was revoked returns | `test_invitation_survives_replica_disk_loss` |

The same tester found the log's model weaker than before: under severe faults, it skips an answer whose position the outbox has lost. That is not restored yet.
