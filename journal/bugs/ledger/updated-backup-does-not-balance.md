# `backup --update` across a recovery of payments leaves a backup that fails `check`

Found by an independent tester (a model), operators' tools. Replaying such an entry only marks the balances for a rebuild, which only a running ledger does. The update now rolls that batch back, and asks for a new backup.
Test: `test_updated_backup_passes_check_after_recovery`.
