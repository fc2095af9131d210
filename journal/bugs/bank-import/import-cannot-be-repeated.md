# After a restore without the log, an import could not be marked as repeated

**Found by:** an independent tester (a model), operators.

**Symptom:** Recovered payments spent the earnings of a volunteer instead of the lost deposit, and half of a payout was never payable.

**Cause:** `--repeated` excluded `--csv` and `--statement`.

**Fix:** It applies to each row of an import.

**Tests:** `test_repeated_import_spends_no_earnings`.
