# A damaged `admin.pub` of the ledger spoiled its backups, and survived a restore

**Found by** an independent tester (a model), in the fix that verifies a backup's keys.

**Cause.** A key that parses was copied by `backup --update`, and kept by `restore`.

**Fix.** A key that differs from a verified one in at most half its bytes is damaged, since a replaced key differs in nearly all. An update then keeps the backup's key and fails, and a restore sets the damaged one aside.
`backup` also verifies the keys that it has written.

**Tests.** `test_update_keeps_intact_admin_key`, `test_restore_replaces_damaged_admin_key`.
