# The bank import credits a hand-entered transfer again

**Found by:** a review of the project's records (a model).

**Symptom:** EUR 50 entered under a reference of the treasurer's own became EUR 100 after the import.

**Cause:** duplicates were found only by reference and row hash.

**Fix:** a new row is held back while a deposit without a row has its account and amount, unless the row is dated over 14 days later.
A row that matches a hand-entered reference is linked to that deposit. Asking only once per deposit was rejected: confirming one of two
candidate rows would release the other.

**Cost:** one more index in version 3 of the books. Deposits that 0.1.0 imported have no row hash, and count as hand-entered.
Each new row scans its account's deposits: the test with 3,000 equal rows for one account takes 10 s instead of 2 s (one run each, on a busy machine).

**Tests:** `tests/faults/operators/test_manual_deposit_is_credited_once.py`, `test_row_that_may_be_a_manual_deposit_is_held_back`.
