# A witness without a checkpoint allowed a second payout

**Found by** an independent tester (a model), operators.

**Symptom.** The only node of both majorities had lost its disk, or ran 0.2.0, and earnings were paid twice.

**Cause.** Any answer counted for the majority.

**Fix.** The books record which witnesses have stored a checkpoint, and the majority is of those. One that has lost it counts again only after a majority of the others has answered.

**Cost.** One column.

**Tests.** `tests/faults/operators/test_old_database_pays_no_earnings_twice.py`, `WitnessesTest.ErasedWitnessCountsOnlyAfterMajorityHasAnswered`.

While only one witness is upgraded, a payout therefore needs that one. The error says so.
