# Rows that a file showed as pending were credited

**Found by:** an independent tester (a model), limits.

**Symptom:** A row dated next week, or with the text `PENDING: ...`, was credited. With `--reference-column Date Text`, every row lacked a date.

**Cause:** No rule compared a date with today or looked at free text, and the date column was sought only among unused columns.

**Fix:** A row that is booked after today is held back, in every format. A label, as in `Hold:` or `[Hold]`, holds its row back until a saved profile has seen it, and one that says "pending" is never learned. `bank-profiles.json` has version 2 for the labels; a profile of version 1 knows none.
Five tests had dates in the future. They keep them, and import with a clock in the year 2100.

**Tests:** `test_csv_import_reads_dates_and_pending_text`, `ImportTest.RowAfterTodayIsHeldBack`, `CsvExportTest.HoldsBackANewLabel`.
