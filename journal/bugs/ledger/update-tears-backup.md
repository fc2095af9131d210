# `backup --update` damages a backup or its readers

Found by an independent tester (a model), operators' tools. Three causes:

- Readers opened the file as immutable, so during an update they mixed two states. A restore and an update now exclude each other with a lock, and every immutable read fails if the file's time or size has changed.
- An update on a full disk left a `-wal` file, for which a reader needed a new `-shm` file. The update and such a reader use SQLite's exclusive mode, which needs none.
- An update as root left files that the owner could not open. It is refused.

Tests: `test_backup_is_read_as_one_snapshot`, `test_backup_restores_after_update_on_full_disk`, `test_update_as_root_keeps_backup_usable`.
