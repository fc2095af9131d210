# Payments under a clock that is behind expire at once

Found by an independent tester (a model), payments. An entry had the wall clock's time, so the first append after the correction expired it on all replicas.

An entry's time is now at least its predecessor's, which also protects replicas of 0.4.0. Alone, that would keep all entries for years after a clock that was ahead, so an election lowers the time to the median of the replicas' clocks.
The outbox expires by those clocks too. The scan after a restore had relied on the falling times (`ScanFindsPaymentsAfterClockWasAheadOrBehind` failed), so the database records a slow clock; after one, a gap is scanned from time 0.

Tests: `test_payments_under_slow_clock_survive_restore`, `LogWriterTest.ClockThatIsAheadExpiresNothing`.
