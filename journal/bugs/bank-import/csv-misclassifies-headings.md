# The import credited rows below outgoing, pending and unknown headings

**Found by** an independent tester (a model), operators; the unknown headings by reading.

| Symptom | Cause | Fix | Test in `BankExportTest` |
|---|---|---|---|
| Rows below "Debits" were credited | Its words were known, and so harmless | Direction has its own sections | `OutgoingHeading*` |
| `Not yet booked,,,-12.00` held nothing back | A negative amount made it a transfer | That also needs a date | `PendingHeadingWithNegative*` |
| "Paid in" or a balance ended a pending section | Any word for "completed" did | Directions, periods, amounts and continued descriptions do not | `OnlyCompletedHeading*` |
| An unknown word beside an amount or in a later column was ignored | It passed as a transfer or a description | A label with only a positive amount is a heading, and a description needs a row above it | `UnknownHeadingBeside*` |
| A notice that ends with "in this report" held all rows back | A missing word | Added | `SummaryNotice*` |

**Cost.** An undated balance with an unknown label, or a second header line with an empty first cell, needs `--accept`.

**Open.** `AmbiguousHeading*` are expected to fail. Those lines have the shape of a transfer without an id, a continued description,
an owner's name or an empty section, so a rule on their shape would hold back ordinary exports. `StatusWordIn*` show the opposite
error, a refusal that `--accept` ends; no fix was tried for it.
