# An overlapping file credited a return that an earlier import had refused

**Found by** an independent tester (a model), operators' tools. It is a gap in [the held rows](overlapping-export-credits-a-return.md).

**Symptom.** EUR 50 was credited with status 0 for a bounce that an earlier file had listed as pending or marked, for a credit that OFX had corrected, and for a credit whose marked return had been imported first.

**Cause.** The ledger remembered only the rows that were otherwise creditable. A row with any other reason for its refusal never reached it.

**Fix.** Each refused row that shows a return is sent with `is_refused`. The ledger remembers it, and matches it with no deposit. A pending bounce is paired without using up its debit, since the file may list it again as booked.

**Cost.** Two fields of `DepositRequest`, and one of the stored origin. A new transfer with a return's account and amount, on its day or in the 90 before it, needs `--new-rows`.
Rows that earlier imports have refused are remembered once their file is imported again.

**Also.** Of over 500 equal rows, `--recorded-rows all` let a second batch match the deposits of the first. It now applies to the first batch only, and the other rows stay held back.

**Tests.** `test_refused_return_stays_held_back.py`, `test_equal_rows_beyond_batch_are_distinct_deposits.py`.
