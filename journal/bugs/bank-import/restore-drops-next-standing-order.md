# A restore forgot which row a manual deposit had matched

**Found by** an independent tester (a model), operators.

**Symptom.** The next row of a standing order counted as recorded, with status 0.

**Cause.** Linking a row to an existing deposit was not in the change log.

**Fix.** It is logged as a change of that deposit, and a replay adds the row to an entry that lacks it.

**Cost.** One change per linked row.

**Tests.** `tests/faults/operators/test_restore_credits_next_standing_order.py`.
