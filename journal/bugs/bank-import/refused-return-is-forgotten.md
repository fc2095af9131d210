# An overlapping file credited a return that an earlier import had refused

**Found by** an independent tester (a model), operators' tools. It is a gap in [the held rows](overlapping-export-credits-a-return.md).

**Symptom.** EUR 50 was credited with status 0 for a bounce that an earlier file had listed as pending or marked, for a credit that OFX had corrected, and for a credit whose marked return had been imported first.

**Cause.** The ledger remembered only the rows that were otherwise creditable. A row with any other reason for its refusal never reached it.

**Fix.** Each refused row that shows a return is sent with `is_refused`. The ledger remembers it, and matches it with no deposit. A pending row is paired without using up a debit, since the file may list it again as booked.

**The first fix was wrong in part,** as the next tester showed:

| Symptom | Fix |
|---|---|
| A refused bounce "accounted for" a held credit of a near date, which was then credited: a regression | A refused row accounts only for itself, and a bounce for no returned credit |
| A pending bounce without its final id or date was credited once booked | It is remembered without its source, so no id excludes it, and under the file's last date |
| A return was forgotten beside a smaller credit, with a fee, or as a correction | Each is remembered, also under its original amount |
| Found by a third tester: an earlier returned attempt accounted for a held credit, although another row had its date | Only the nearest row does |
| Likewise: a credit was booked after the date under which its pending return was stored | A row that may be pending also covers the next 31 days |
| Found by a fourth: a pending credit was never paired with its unmarked return | The rows are paired twice, with and without the refused credits |

**Cost.** Two fields of `DepositRequest`, and one of the stored origin. A new transfer with a return's account and amount, on its day or in the 90 before it, within 6 days of a bounce, or up to 31 after a pending or corrected row, can need `--new-rows`.
Rows that earlier imports have refused are remembered once their file is imported again.

**Also.** Of over 500 equal rows, `--recorded-rows all` let a second batch match the deposits of the first. It now applies to the first batch only, and the other rows stay held back.

**Tests.** `test_pending_credit_stays_held_after_unmarked_return.py`, `test_returned_credit_stays_held_beside_earlier_return.py`, `test_other_return_releases_no_held_row.py`, `test_pending_bounce_stays_held_back.py`, `test_earlier_import_of_return_holds_its_credit.py`,
`test_refused_return_stays_held_back.py`, `test_equal_rows_beyond_batch_are_distinct_deposits.py`.
