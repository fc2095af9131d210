# The bank import misses a currency outside its column

**Found by:** an independent tester (a model) of the ledger's fixes.

**Symptom:** HUF 20,000 became EUR 20,000 if only a title, a second heading, a balance or an account column said HUF.

**Cause:** the first fix took any currency column, even an empty one, as settling the question, and any cell with a digit as harmless.

**Fix:** headings count wherever they stand, unless each row states its own currency. A cell in any column that is just another currency,
with or without a number, holds its row back.

**Tests:** `tests/faults/operators/test_csv_holds_stated_foreign_currency.py`.
