# The import credited rows below a heading that said "Pending"

**Found by:** an independent tester (a model), operators.

**Symptom:** Rows below `Today,Pending`, below `Pending transactions,Total,7.00`, or in a first section with a total were credited.

**Cause:** Only a heading's first cell was read, which could be a date. A row with an amount was never a heading, and neither was a total above the header.

**Fix:** The label is the first cell that is no date or page number. A total other than 0 with an unsettled label is a heading, also above
the first header of an export with sections.

**Cost:** Such a total at the end of its section holds back the rows below it, until a heading calls them booked.

**Tests:** `tests/faults/operators/test_csv_holds_rows_below_pending_heading.py`. No tester has tried this fix.
