# Two running copies each confirmed a payout

**Found by** an independent tester (a model) of the change log.

**Symptom.** 400,000 units were earned, and both printed a payout of them.

**Cause.** The quorum after the commit found the other copy's checkpoint, but only counted the answer.

**Fix.** A new payout fails if the books are marked as restored by then. The majorities intersect, so at least one copy fails.

**Cost.** It stays recorded in that copy, which must be discarded.

**Tests.** `tests/faults/operators/test_two_ledgers_pay_earnings_once.py`.
