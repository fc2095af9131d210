# A briefly wrong clock erased the monthly traffic count

**Found by:** an independent tester (a model), membership.

**Symptom:** After a few seconds in a later month, the whole limit was available again.

**Cause:** The meter kept only the current month.

**Fix:** It keeps counting for the last eight months that the clock has left, and resumes one when the clock
returns to it.

**Cost:** A new state file, `traffic-months`. While the clock is ahead, the node has the limit of that month.

**Tests:** `test_monthly_traffic_survives_clock_step.py` in `tests/faults`;
`TrafficMeterTest.TheCountSurvivesAWrongClockAndStillEndsWithItsMonth`.
