# A refused `restore --move` removed the backup's checksum

**Found by** an independent tester (a model), operators' tools.

**Cause.** The database was marked before the rename that found another file system. Later damage then passed `restore`.

**Fix.** An empty file is renamed first. `check --offline` also recognizes a backup by `admin.checksum`, which stays.

**Test.** `test_refused_move_keeps_checksum`.
