# The bank import holds back ordinary exports

**Found by:** an independent tester (a model) of the ledger's fixes.

**Symptom:** an export of only incoming transfers needed `--accept`, although one column said Credit. "Ron Weber" in a title was taken for RON.

**Cause:** a regression of the first fix: each type column had to state the direction by itself.

**Fix:** one explicit mark settles the direction of its row. Within other words, a currency code counts only in capitals.

**Tests:** `tests/faults/operators/test_csv_credits_ordinary_exports.py`.
