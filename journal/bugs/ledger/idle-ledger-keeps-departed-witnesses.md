# An idle ledger kept witnesses that had left

**Found by** an independent tester (a model), operators.

**Symptom.** After a restart, 4 of 8 witnesses stopped one by one, and `payout` was refused. The command that the error named failed for lack of an option.

**Cause.** A process that had made no change never replaced a witness, so that an unused copy could not disturb the real ledger.

**Fix.** It replaces them up to a minute later, unless its books are restored by then. While a witness is absent, lookups run every 5 s. The error names the whole command.

**Cost.** If two copies run and neither has made a change since its start, either can mark the other as restored.

**Failed attempt.** With lookups every 30 s, and a delay that began only once a successor was listed, the unit test passed but the script still failed.

**Tests.** `WitnessesTest.IdleLedgerReplacesDepartedWitnessesAfterRestart`, `CatchUpTest.UnusedCopyDoesNotReplaceWitnesses`; `tests/faults/operators/test_idle_ledger_pays_out_after_departures.py`.
