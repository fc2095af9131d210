# A replaced primary serves old balances, or fences the new one

Found by an independent tester (a model), operators' tools. A connection that was busy during a failover returned to the pool, so a read on the old primary was confirmed by the log's position on the new one.
And a process that could not commit still won terms.

The pool has a generation, which changes with the server; older connections are dropped, and a request that spans a change is repeated. An election starts with an empty write.
From a review: a host list in `PGHOST` bypassed the choice of the newest primary, and is refused. Prepared statements are now cached by their parameter types too; no caller was found that mixes them.

Tests: `test_balance_is_current_after_failover_during_check`, `test_unwritable_primary_fences_no_healthy_process`, `PostgresqlTest.RefusesHostListOutsideOfUrl`.
