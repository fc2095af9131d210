# The self-check waited for reports from relayed peers

**Found by:** an independent tester (a model), membership.

**Symptom:** With three dialable nodes and some relayed ones, a node whose port had closed stayed `direct`.

**Cause:** The number of failure reports that it needed came from all peers, but only dialable ones can report.

**Fix:** It counts dialable peers.

**Tests:** `RelayedNodeTest.RelayedPeersDoNotRaiseTheNumberOfReportsThatTheSelfCheckNeeds`.
