# The bank import reads a name as a status

**Found by:** an independent tester (a model) of the bank import's second fix.

**Symptom:** "Rückert", "Reverse Angle" or "Pending transactions are not included" held rows back.

**Cause:** a regression of the check of headings: it matched prefixes, in every cell, whatever the negation.

**Fix:** only a row's label is a heading, and the words are whole ones.

**Tests:** `tests/faults/operators/test_csv_reads_no_name_as_status.py`.
