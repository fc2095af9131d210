# The outer `segment-list` missed two losses, and reported a false one

**Found by** an independent tester (a model), in a review of that list. It was never released.

| Symptom | Cause | Fix | Test in `tests/faults/storage` |
|---|---|---|---|
| `leave` succeeded after `chunks/` was replaced by an older copy, which lacked the last copies of an upload | The lists were compared by id alone | A segment that the inner list has with a smaller size counts too | `test_leave_counts_chunks_missing_from_older_copy.py` |
| `leave` forgot a reported loss once `chunks/` was replaced | The list dropped a segment when the damage log had it, and that log is in `chunks/` | The outer list keeps the log's segments | `test_leave_remembers_logged_loss_after_disk_change.py` |
| Returned segments counted as missing for good | After a rebuild of the index they had only duplicates, and were deleted before the comparison | The comparison comes first, and counts duplicates | `test_leave_accepts_returned_duplicate_segments.py` |

`DamageReportTest` has quick tests of the first two.

The same review found [two wrong refusals beside 0.4.0](leave-refuses-beside-earlier-release.md).
