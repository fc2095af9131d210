# Rows below a pending heading with a date or a count were credited

**Found by** an independent tester (a model), ledger.

**Symptom.** Rows below ten headings such as `Pending,2027-01-08,,50.00` were credited, three of them with status 0.

**Cause.** A filter removed everything that looked like a transfer before its words were read. Above the header, any negation or
number cancelled a heading.

**Fix.** `SectionHeadings` replaces the filter and the classifier. It reduces each line to its texts, dates and amounts, so the
order of the cells no longer matters, and applies the three sentences of the treasurer's guide. Only a bank's id exempts a line
unread. Above the header, "pending" is harmless only if negated, in a sentence that excludes such rows, or in a list of balances.

**Cost.** `Pending,7.00` directly above the header may be a balance, but holds the rows back. So does a pending incoming transfer
with neither an id nor a payment code, unless later rows are marked completed. `--accept` now lifts every heading, even "Pending".

**Limit.** The rule depends on lists of words. An unknown word beside an amount, as in `Katevaraukset,,7.00`, is reported as a
transfer without a code, and holds nothing back. Nor does an unknown title that is not directly above the header.

**Failed attempts.** Treating every number as a date made `DE02...,Return Films` a heading again. A comparison with the former
program on 448 generated exports showed that `8.1.2027,Paid,12,` ended a pending section, and that a dated total of returned
payments was ignored. Both are now in the table.

**Tests.** `tests/faults/operators/test_csv_holds_rows_below_dated_pending_heading.py`; `BankExportTest.ClassifiesLines*`, which has the
cases on both sides in one table.
