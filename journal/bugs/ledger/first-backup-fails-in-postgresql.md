# The first backup, restored into PostgreSQL, served nothing

**Found by** an independent tester (a model), operators' tools.

**Symptom.** `restore` of a backup from before the log replicas succeeded. Each election then failed with "ON CONFLICT DO UPDATE command cannot affect row a second time".

**Cause.** Such a backup is marked as restored when it is written, and again when it is restored. SQLite captured the first change in upper-case hexadecimal, and PostgreSQL the second in lower case.
The intermediate row did not cancel, so the log entry had two rows with one key.

**Fix.** The captured rows are compared in lower case. A database that is in that state has confirmed nothing; restore the backup again.

**Cost.** One more pass over the captured text.

**Test.** `test_first_backup_restores_into_postgresql.py`.
