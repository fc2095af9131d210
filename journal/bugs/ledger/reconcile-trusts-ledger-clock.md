# `reconcile` missed everything after a wrong clock

**Found by** an independent tester (a model), operators.

**Symptom.** With a clock that had been 3 days ahead, it succeeded and recovered nothing.

**Cause.** It collects the proofs since the time of the last journal entry, and that time is not monotonic.

**Fix.** A checkpoint states the earliest time to which the clock has stepped back. The scan starts there if
the books lack that step, and never after the current time.

**Tests.** `CatchUpTest.RecoversPaymentsAfterClockWasAheadOrBehind`,
`tests/faults/operators/test_reconcile_ignores_ledger_clock.py`.
