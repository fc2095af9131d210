# A frozen or lost host blocks the ledger for hours

Found by an independent tester (a model), operators' tools. A long transaction raised PostgreSQL's idle timeout to that of a scan while it held the write lock. A server that was sending rows to a paused process had no timeout, nor had a client whose server's host was lost.

A write now idles for at most 30 s, unless it is a copy or an upgrade, and both ends have TCP keepalives and a user timeout. The server also ends a statement whose client has given up, which needs PostgreSQL 14.

Tests: `test_frozen_process_blocks_no_recovery`, `test_process_paused_in_large_write_blocks_no_other`, `test_check_ends_after_database_host_is_lost`, `PostgresqlTest.StatementThatTimesOutReleasesWriteLock`.
