# The import missed some unknown headings

**Found by** an independent tester (a model) of the change log.

**Symptom.** Rows below a heading with a number, or in a first section, were credited.

**Cause.** Any digit, and any place above the header, exempted a line.

**Fix.** Only a date does. Lines above the header count if a later heading above a repeated header marks its section as completed.

**Tests.** `tests/faults/operators/test_csv_holds_rows_below_unknown_heading.py`.
