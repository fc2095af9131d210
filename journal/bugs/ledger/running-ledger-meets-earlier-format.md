# A running ledger stopped serving after a rollback to before the conversion

**Found by** an independent tester (a model), operators' tools.

**Cause.** Only the start of `serve` converted the database.

**Fix.** `serve` reads the format version every 5 s, and repeats its start if that has fallen.

**Test.** `test_running_ledger_converts_rolled_back_database`.
