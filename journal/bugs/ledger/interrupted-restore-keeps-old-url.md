# After an interrupted `restore --database`, `serve` opened the old database

**Found by** an independent tester (a model), with a stopped standby of PostgreSQL.

**Symptom.** The last commit had taken effect, so the repetition was refused, but `database.url` was unchanged. A running ledger also said only "no answer in 8 s" about that standby.

**Cause.** The URL was recorded after the commit. With synchronous replication, `COMMIT` itself waits, so the check that names the standby was never reached.

**Fix.** The URL is recorded just before that commit; if it then fails, `serve` refuses the incomplete copy. The repetition's error says that the copy is complete. A commit without an answer names the standby.

**Rejected.** Letting the repetition succeed or copy again. It cannot tell its own copy from a damaged database, or from one that another host serves.

**Tests.** `tests/faults/operators/test_stopped_standby_is_handled.py`.
