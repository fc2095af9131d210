# A relayed node that became direct was evicted

**Found by:** an independent tester (a model), on the test bed.

**Symptom:** In a section of about 600 under load, each of eight such nodes was evicted by over 100 peers.

**Cause:** It refused dial-backs at once, while siblings dial a new route at a random time within up to a minute. A
probe that learned of the new route counted as a refusal too.

**Fix:** The node keeps its reservations for 3 minutes, and a probe that learns of a new route dials it.

**Tests:** `RelayedNodeTest.OldRouteWorksForMinutesAfterThePortOpens`. The run with 600 nodes was not repeated.

**Mutation check:** The test fails if the reservations are not kept.
