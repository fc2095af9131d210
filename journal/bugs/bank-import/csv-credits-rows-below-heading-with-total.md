# An import credited the rows below a heading with a total

**Found by** an independent tester (a model), operators.

**Symptom.** Rows below `In progress,Total: 7.00` were credited. `Page 1 of 2` and `Monday 4 January 2027` held ordinary rows back.

**Cause.** A word such as "total" in any cell, or an amount in the second, made the row a total instead of a heading.

**Fix.** Below the header, a row is a total only if every word of its label is known, or its amount is 0. Page numbers and weekdays are known words.

**Cost.** A total with an unknown label between the rows holds back those below it.

**Tests.** `BankExportTest.HeadingWithTotalHoldsRowsBack`, `PageNumberWeekdayOrTotalHoldsNoRowBack`; `tests/faults/operators/test_csv_holds_rows_below_heading_with_total.py`.
