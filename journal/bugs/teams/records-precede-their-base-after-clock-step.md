# After a clock step and a restore, a rename has no effect

**Found by:** an independent tester (a model), teams.

**Symptom:** New records got lower sequences than those that they built on.

**Cause:** Nothing that returned raised the team's last sequence.

**Fix:** Proofs, returned records and rosters raise it, and each append carries its author's latest signed record, which also repairs an affected ledger. Two records of one sequence both count. The ledger attests nothing for a sequence that is ahead of its clock.

**Cost:** One record more in each append's request.

**Test:** `test_restored_team_orders_records_after_clock_step`, `TeamRecoveryTest.RecordFollowsThoseOfAClockThatWasAhead`, `TeamForgeryTest.LedgerAttestsNothingAfterItsClockHasGoneBack`.
