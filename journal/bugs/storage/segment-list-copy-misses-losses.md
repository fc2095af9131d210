# The outer `segment-list` missed two losses, and reported a false one

**Found by** an independent tester (a model), in a review of that list. It was never released.

| Symptom | Cause | Fix | Test in `tests/faults/storage` |
|---|---|---|---|
| `leave` succeeded after `chunks/` was replaced by an older copy, which lacked the last copies of an upload | The lists were compared by id alone | A segment that the inner list has with a smaller size counts too | `test_leave_counts_chunks_missing_from_older_copy.py` |
| `leave` forgot a reported loss once `chunks/` was replaced | The list dropped a segment when the damage log had it, and that log is in `chunks/` | The outer list keeps the log's segments | `test_leave_remembers_logged_loss_after_disk_change.py` |
| Returned segments counted as missing for good | After a rebuild of the index they had only duplicates, and were deleted before the comparison | The comparison comes first, and counts duplicates | `test_leave_accepts_returned_duplicate_segments.py` |

`DamageReportTest` has quick tests of the first two.

**Still open.** Both refuse wrongly, and lose nothing:

- A segment that 0.4.0 deletes after a rollback counts as missing (`test_leave_succeeds_after_rollback_to_release_0_4.py`). To distrust the outer list beside an inner one of version 1 would also accept an older copy of `chunks/`.
- A removed log replica cannot finish `leave` while the ledger runs 0.4.0 (`test_removed_replica_leaves_under_ledger_of_release_0_4.py`). That ledger's answer looks like that of one without a quorum.
