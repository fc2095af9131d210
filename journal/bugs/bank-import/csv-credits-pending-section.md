# The bank import credits rows under "Not yet booked"

**Found by:** an independent tester (a model) of the bank import's second fix.

**Symptom:** rows below that heading, or below "Pending transactions" with a date beside it, were credited.

**Cause:** a negation was ignored, and any digit in the second cell made a heading a total.

**Fix:** a negation reverses a heading, and only an amount makes it a total.

**Tests:** `tests/faults/operators/test_csv_holds_pending_section.py`.
