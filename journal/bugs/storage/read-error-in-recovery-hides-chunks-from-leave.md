# After a read error in recovery, `leave` approved deleting unlisted chunks

**Found by** an independent tester (a model), storage.

**Symptom.** Reads failed for 5 s while a node rebuilt its index. It then listed none of its 8 intact last copies, and `leave` succeeded.

**Cause.** Only the next start scanned the segment again, and nothing knew that the index was incomplete.

**Fix.** The running store repeats such scans with backoff, and reports the segments until one succeeds. Meanwhile the state's reason names
them, and there is no verdict.

**Cost.** With a permanent read error in an unindexed part, `leave` hands off all else and then fails with that reason.

**Tests.** `OutageTest.UnreadableSegmentIsReported*`; `tests/faults/storage/test_leave_counts_chunks_after_read_error_in_recovery.py`.
