# An outgoing transfer's text acted as a heading

**Found by** an independent tester (a model), operators.

**Symptom.** In an export with two amount columns, "Rent paid" ended a pending section, whose rows were then credited. "Refund to
Lee" held all later rows back (a regression of 51552d8).

**Cause.** Every row without an incoming amount counted as a heading.

**Fix.** One list of headings serves the checks of status and currency. It omits each row with a payment code, an id, or a date
and an amount. A later cell ends a pending section only if all its words are known.

**Tests.** `tests/faults/operators/test_csv_outgoing_row_is_no_heading.py`, `BankExportTest.TextOfTransferIsNoHeading`.
