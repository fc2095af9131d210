# A damaged `admin.pub` of the ledger spoiled its backups, and survived a restore

**Found by** an independent tester (a model), in the fix that verifies a backup's keys.

**Cause.** A key that parses was copied by `backup --update`, and kept by `restore`.

**Fix.** A key that differs from a verified one in at most half its bytes is damaged, since a replaced key differs in nearly all. An update then keeps the backup's key and fails, and a restore sets the damaged one aside.
`backup` also verifies the keys that it has written.

**Tests.** `test_update_keeps_intact_admin_key`, `test_restore_replaces_damaged_admin_key`.

That fix had a regression, which another tester found: without `admin.key`, a backup's damaged `admin.pub` passed as verified and replaced the intact one. Only a matching pair now decides.
Without one, both commands fail and name the two files. Test: `test_restore_keeps_intact_admin_key`.
