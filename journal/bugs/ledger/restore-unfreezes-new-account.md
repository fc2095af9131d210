# A restore dropped the freeze of a new account

**Found by** an independent tester (a model), operators.

**Symptom.** An account that was opened and frozen after the backup could spend after the restore.

**Cause.** A checkpoint had hashes of the frozen accounts, which match only accounts that the books already have.

**Fix.** It has the encrypted ids, and the books create each missing account as frozen. Keeping unmatched hashes would
have needed the ledger's secret wherever an account is created.

**Cost.** 34 instead of 8 bytes for each frozen account in a checkpoint.

**Tests.** `WitnessesTest.FreezeOfUnknownAccountSurvivesRestoresThatCountPastTheNodes`,
`tests/faults/operators/test_restore_keeps_freeze_of_new_account.py`.
