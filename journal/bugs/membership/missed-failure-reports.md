# A dead node stayed in the table of a node that had missed the reports

**Found by:** an independent tester (a model), on the test bed.

**Symptom:** It stayed for 110 s while other nodes restarted. `slow-links` had one case of 76 s.

**Cause:** Reports were sent again only to a new subject. The comparison of tables probed an omitted peer once in 3
minutes, and a restarting node, which omits everybody, used that up.

**Fix:** A node sends its reports to a subject that still lists the evicted node. Without overload, an omission is
checked again if another peer or a newer record makes it, or if that peer has listed the node since.

**Tests:** `FailureReportTest.NodesThatMissedTheReportsGetThemAgain`. The test bed runs were not repeated.

**Mutation check:** The test fails if `resend_missed_reports` sends nothing.
