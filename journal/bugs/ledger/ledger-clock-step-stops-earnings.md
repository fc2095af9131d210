# A clock that was briefly ahead stopped all earnings

**Found by** an independent tester (a model), operators.

**Symptom.** After 6 s at +35 days, no epoch closed.

**Cause.** A stored time in the future was waited for.

**Fix.** An epoch's start in the future is moved to now, and payments and challenges from the future are due.
Closing such an epoch instead would let two hosts with different clocks drain the escrow; for the same reason
a process closes at most one epoch per `epoch_s`.

**Tests.** `PayoutTest.EpochsContinueAfterClockWasAhead`,
`tests/faults/operators/test_earnings_continue_after_ledger_clock_step.py`.
