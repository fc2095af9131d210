# Joined reference columns hid a transfer

**Found by:** an independent tester (a model), operators, once; reproduced by a developer (a model).

**Symptom:** With `--reference-column Statement 'Transaction ID'`, rows with the cells `1`, `11` and `11`, `1`, one account and one amount
were credited once. Both imports ended with status 0.

**Cause:** A reference key omits separators, but counted as unique if any of its columns was the bank's id.

**Fix:** Only that column alone makes it unique, so the second row is held back and named. A separator would change the keys of imported rows.

**Cost:** A resaved export that is imported again with several reference columns ends with status 1. A colliding row must be entered by hand.

**Tests:** `tests/faults/operators/test_csv_separates_reference_columns.py`, whose case `Transaction ID` fails without the fix.
