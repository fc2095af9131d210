# `leave` refused wrongly beside release 0.4.0

**Found by** an independent tester (a model), in a review of two fixes. Neither was released.

| Symptom | Cause | Fix |
|---|---|---|
| A segment that 0.4.0 had deleted after a rollback counted as missing | 0.4.0 does not update the outer `segment-list`, so its `chunks/` looked like an older copy | The index stores the checksum of the outer list, in a row that 0.4.0 keeps. An index with that checksum has known every listed segment, and has logged each loss |
| A removed log replica could not leave while the ledger ran 0.4.0 | That ledger's answer names no replicas, like that of one without a majority | The node then sends a request that the ledger answers only with a majority. After an answer, a node that has been reachable for 2 minutes without an entry is no replica |

**Rejected.** Distrusting the outer list beside an inner one of version 1: that would also accept an older copy of `chunks/`.

**Both first fixes were wrong.** That of the replica only asked for 2 minutes of uptime, and so released one whose port was closed (`test_leave_keeps_unreachable_replica_under_release_0_4.py`). The other kept a third list in `chunks/`, which 0.4.0 leaves alone, and took a segment that only this list had for removed. An independent tester (a model) copied a backup of 0.4.0 over `chunks/`:
the third list stayed, and `leave` approved lost last copies. The evidence must be in the file that a backup overwrites.
The next tester found that the checksum outlived a logged loss, which then passed as a removal once `damaged-records` was lost too. It is now cleared while the two lists differ
(`DamageReportTest.CountsALoggedLossAfterTheLogIsLost`, `test_leave_counts_lost_segment_without_damage_log.py`).

**Cost.** One row is written with each change of the list. A node that had lost a segment before a rollback, or loses its index during it, takes the removed segments for missing. Under a ledger of 0.4.0, a former replica can leave only once it has been reachable for 2 minutes. One that only the ledger cannot reach still passes as removed.

**Tests.** `DamageReportTest.Counts*EarlierRelease*`; `test_leave_succeeds_after_rollback_to_release_0_4.py`, `test_leave_counts_segment_that_earlier_backup_lacks.py`, `test_removed_replica_leaves_under_ledger_of_release_0_4.py`.
