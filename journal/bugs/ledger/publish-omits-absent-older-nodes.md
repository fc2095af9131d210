# `publish` omitted older nodes that it had not seen for 72 hours

**Found by** an independent tester (a model), operators' tools, by reading.

**Cause.** The absence counted from the last contact. After a long outage of the ledger or a restore, a node that was merely off for the night counted as gone.

**Fix.** It counts from the first failed contact. A node that is seen absent for 72 hours is still omitted, as the guide now says: its chunks have been repaired, and counting it would block
the upgrade until each dead node is revoked.

**Test.** `HealthTest.OlderNodeCountsFromItsObservedFailure`.
