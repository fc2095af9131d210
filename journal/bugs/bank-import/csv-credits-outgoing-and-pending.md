# The bank import credits outgoing and pending transfers

**Found by:** an independent tester (a model), operators.

**Symptom:** an unsigned refund with `Dr/Cr=DR` was credited, and a pending transfer was credited again when it was booked.

**Cause:** every column or mark that the lists lacked counted as incoming and completed.

**Fix:** the default is reversed: a mark must be understood as incoming and completed, and only columns known to be descriptive are exempt.
A mark that contradicts the sign is a doubt too. A file without signs or marks cannot show a refund; its rows still count as incoming.

**Cost:** the option `--accept`, for words that the lists lack.

**Tests:** `tests/faults/operators/test_csv_credits_no_outgoing_or_pending_row.py`, `BankExportTest`.
