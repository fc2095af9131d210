# A returned pending credit without a date or id was credited later

**Found by** an independent tester (a model). It is a gap in [the refused returns](refused-return-is-forgotten.md).

**Symptom.** A file had only a pending credit and its return, without dates and ids. The next file listed the credit as booked, and EUR 50 was credited with status 0.

**Cause.** A refused row is remembered under its file's last date. This file had none, and a row with neither a date nor an id yields no request, so the ledger never saw it.

**Fix.** Such a row is sent without a date. It holds back the credits of its account and amount up to 31 days after its last import. Since it can be of any earlier day, another returned credit does not account for it while the file has a creditable one.

**Cost.** One field of the stored origin. Those credits need `--new-rows`. A file that was imported earlier must be imported again.

**Tests.** `test_undated_pending_credit_stays_held.py`, `StatementImportTest.UndatedPendingReturnHoldsCreditsUpTo31DaysAfterImport`.

**Second fix.** As the next tester (a model) showed, a payer's second such row has the hash of the first, and in a file with other dates the ledger kept only the first one's. It now stores the row once for each origin (`test_repeated_pending_return_stays_held.py`).
