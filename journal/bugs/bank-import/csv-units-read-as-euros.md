# `--amounts-in units` is ignored for an amount with decimal places

**Found by:** an independent tester (a model), operators.

**Symptom:** `50000000.00` units became EUR 50,000,000.

**Cause:** a decimal mark always meant the currency.

**Fix:** with `--amounts-in units` such a row is refused, unless it names the currency. Reading it as units was rejected, since `50.00` in a
mixed file would credit almost nothing. `--amounts-in currency` is refused on a network without one. On the command line `4.20` remains the
documented way to write the currency, and the command prints what it credited.

**Tests:** `tests/faults/operators/test_csv_units_are_not_read_as_euros.py`, `BankExportTest`.
