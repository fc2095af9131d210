# A sort code made the import credit a manual deposit again

**Found by** an independent tester (a model), operators.

**Symptom.** EUR 100 for 50, if a row had a date of an unknown format and a cell such as `20-11-45`.

**Cause.** Any cell could date the row, and a row that is over 14 days younger than a manual deposit is not compared with it.

**Fix.** Only columns that are named as dates count, and only if all of them are understood. `26-12-30` may also start with its
year.

**Cost.** Under an unknown name of the date column, a row is compared with manual deposits of any age.

**Tests.** `tests/faults/operators/test_false_date_credits_manual_deposit_once.py`, `BankExportTest.OnlyDateColumnsDateRow`.
