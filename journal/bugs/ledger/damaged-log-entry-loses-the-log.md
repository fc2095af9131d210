# One damaged entry discards a replica's log, or blocks every refill

Found by two independent testers (models), repair and payments. A replica took a wrong hash for a damaged file, so a replay made three replicas with one flipped bit each start empty.
The outbox verified no hash, and sent a damaged entry for ever without an error.

A read now ends before a damaged entry and names it. A replay takes it from a replica with the same history; the ledger repairs its own copy from a replica, and a replica's from its own. Each copy scrubs itself.
Without any intact copy, `replica list` names the entry. Cost: 256 KiB read per second during a pass. Replicas of 0.4.0 still discard their logs.

Tests: `test_replay_survives_damaged_entry_in_each_replica`, `test_damaged_outbox_entry_blocks_no_replica`, `LogWriterTest.*Damaged*`, `SqliteLogStoreTest.KeepsLogWithDamagedEntryAndRepairsIt`.
