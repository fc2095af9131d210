# A label becomes a formula in a spreadsheet with semicolon delimiters

**Found by:** a review of the project's records (a model).

**Symptom:** LibreOffice evaluated the label `a;=1+1;`.

**Cause:** only the first character of a cell was guarded, and with another delimiter its quotes enclose nothing.

**Fix:** `format_text_cell` also puts an apostrophe after each semicolon, tab or `|` that a formula follows.

**Tests:** `tests/faults/operators/test_label_is_no_formula_in_semicolon_spreadsheet.py`, `BankExportTest.TextCellHasNoFormulaUnderAnyDelimiter`.
