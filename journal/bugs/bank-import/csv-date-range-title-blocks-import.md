# A period or "Generated on" above the header held every row back

**Found by** an independent tester (a model), ledger.

**Symptom.** 15 ordinary exports credited nothing (a regression of a9b5d5a). No `--accept` fitted the next export.

**Cause.** Titles and totals had separate, short lists of known words. `--accept` compared dates too. A transfer was recognized
only with a short date and without the letters "total".

**Fix.** The [new classification](csv-dated-pending-heading-is-ignored.md) has one test for known words. `--accept` ignores dates
and numbers, and the message shows its argument. "Refund" beside a date and an amount is no heading.

**Real layouts.** Public importers show that Deutsche Bank, Postbank and ING put a sentence above the header that excludes pending
transfers, that an older Postbank format lists their sum beside the balance, and that Bank of America starts with balances. The
tests have these shapes in our own words. No real export was available.

**Cost.** An unknown text alone directly above the header still needs `--accept`, the same one each month.

**Tests.** `tests/faults/operators/test_csv_accepts_date_range_title.py`, `BankExportTest.ClassifiesLines*`,
`BankExportTest.AcceptedHeading*`.
