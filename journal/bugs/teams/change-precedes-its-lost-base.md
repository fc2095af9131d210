# After a restore, a running server's change preceded its base

**Found by:** an independent tester (a model), in a recorded history, once.

**Symptom:** After a restore without the log, a bucket's name was ambiguous.

**Cause:** Only `synchronize` sent the records that the ledger lacked. A lease or a refused append noticed the restore too, but then appended a version whose base the other homes did not have.

**Fix:** Both send those records first.

**Test:** `TeamRecoveryTest.ChangeAfterRestoreFirstReturnsItsBase`.
