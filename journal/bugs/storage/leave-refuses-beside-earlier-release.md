# `leave` refused wrongly beside release 0.4.0

**Found by** an independent tester (a model), in a review of two fixes. Neither was released.

| Symptom | Cause | Fix |
|---|---|---|
| A segment that 0.4.0 had deleted after a rollback counted as missing | 0.4.0 does not update the outer `segment-list`, so its `chunks/` looked like an older copy | `chunks/segment-list` keeps the format of 0.4.0, which maintains it. The new `chunks/segment-extents` has the record bytes, and 0.4.0 leaves it alone. A segment that only this file lists was removed from this very directory |
| A removed log replica could not leave while the ledger ran 0.4.0 | That ledger's answer names no replicas, like that of one without a majority | The node then sends a request that the ledger answers only with a majority. After an answer, a node that has had no entry for 2 minutes is no replica |

**Rejected.** Distrusting the outer list beside an inner one of version 1: that would also accept an older copy of `chunks/`. Keeping version 2 in `chunks/segment-list`: 0.4.0 cannot read it, so a
segment that is lost with the index before the rollback would pass as deleted.

**Cost.** One more file is written with each change of the list. Under a ledger of 0.4.0, a former replica can leave only 2 minutes after its start.

**Tests.** `DamageReportTest.Counts*EarlierRelease*`; `test_leave_succeeds_after_rollback_to_release_0_4.py`, `test_removed_replica_leaves_under_ledger_of_release_0_4.py`.
