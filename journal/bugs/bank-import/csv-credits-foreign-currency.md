# The bank import credits another currency as euros

**Found by:** an independent tester (a model), operators.

**Symptom:** HUF 20,000 in a Windows-1252 export, or under a column named `Ccy`, became EUR 20,000, with status 0.

**Cause:** the check ran only if a column had one of four names, and the text was never decoded.

**Fix:** cells are decoded from Windows-1252 where they are not UTF-8. `TransferMarks` judges the values of every column, so an unknown
word under an unknown name holds its row back. The header and the rows above it are searched for currency codes and symbols.
A row's hash still covers the file's own bytes, so rows that 0.2.0 imported are recognized.

**Cost:** a harmless unknown word needs `--accept`. So does a transfer that the bank converted, if a column names its original currency.

**Tests:** `tests/faults/operators/test_csv_holds_foreign_currency.py`, `BankExportTest`.
