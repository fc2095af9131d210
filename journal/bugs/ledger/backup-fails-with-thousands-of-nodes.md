# Every backup fails once the ledger knows about 3,600 nodes

Found by an independent tester (a model), operators' tools. `backup` copied the whole database, failed with "peers.cache is larger than the limit of 1048576 bytes", and deleted the copy.

The census keeps up to 50,000 records of about 291 bytes, and `serve` reads 64 MiB of them, but the copy of the directory's files had one limit of 1 MiB for all.
`restore`, `backup --update` and `bank-profiles.json` had the same limit. No test had run an operator's command with more than a few hundred nodes.

Each file is now copied with the limit of its reader. The cache is only a hint, so a failure to copy it is a warning. It cost nothing.

Tests: `test_backup_succeeds_with_thousands_of_nodes`, and `test_commands_work_at_full_size`, which runs every command with 30,000 nodes and 3,000 accounts on both databases.
