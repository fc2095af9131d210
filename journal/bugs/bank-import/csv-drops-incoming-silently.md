# The bank import omits incoming money and succeeds

**Found by:** an independent tester (a model), operators.

**Symptom:** later months of a standing order counted as recorded, a row with a mistyped code was in no count, and a stray quotation mark joined two rows.

**Cause:** an equal reference outweighed a different row, any row without code and reference passed for a total, and joined rows were valid CSV.

**Fix:** the result accounts for every row. A changed row under a known reference is held back, unless that column is the bank's transaction id.
Joined rows, and a second header that differs, refuse the file.

Two ideas were rejected. Preferring `ID` to `Reference` changes the keys of imported rows, so a resaved file would be credited twice.
Comparing the rows' numbers in any order survives a spreadsheet's date formats, but takes 1 February for 2 January.

**Cost:** a resaved export without a transaction id ends with status 1 when it is imported again. Nothing is credited twice.

**Tests:** `tests/faults/operators/test_csv_credits_or_names_each_incoming_row.py`, `BankExportTest`, `test_only_a_unique_id_identifies_a_changed_row`.
