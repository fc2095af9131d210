# The dashboard drew traffic across an outage

**Cause.** The charts joined consecutive samples. Old samples are thinned, so their distance does not show an outage.

**Fix.** Each sample has the total downtime: the wall clock's time minus the process's monotonic time, which also counts a suspended machine. A total survives
the thinning, which a flag on a start's first sample would not. A curve ends wherever most of an interval was downtime. Samples of release 0.3.0 have none.

**Test.** `test_traffic_chart_has_a_gap_for_an_outage`.
