# Rows below "Pending - not yet booked" were credited

**Found by** an independent tester (a model), operators.

**Symptom.** 13 forms of a heading did not hold their rows back.

**Cause.** Any negation cancelled a heading, only one of its cells was read, and a heading with a total had a narrower rule of its
own.

**Fix.** One function classifies all headings, by all their cells. Below the header, a negation counts only within three words
before the status.

**Cost.** A dated note without an amount is now an unknown heading. A booked total still does not end a pending section, since it
can be a summary above mixed rows.

**Tests.** `tests/faults/operators/test_csv_holds_rows_below_explained_pending_heading.py`, `BankExportTest.StatusInAnyCell*`,
`BankExportTest.NameNegatedStatus*`.
