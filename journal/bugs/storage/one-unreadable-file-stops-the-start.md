# One segment that could not be opened ended every start

**Found by** an independent tester (a model), repair.

**Symptom.** A damaged inode, or a segment that root had copied back with mode 0600, kept all other segments offline.

**Cause.** One failed `stat` failed the listing of the directory, and one failed scan or sync the recovery.

**Fix.** Such a file has the size 0, so its chunks are logged, unlisted and repaired, and it counts as unreadable until it returns. A running node first probes the disk, so that an outage unlists nothing.

**Tests.** `DamageReportTest.HasASegmentWhoseSizeIsUnreadableUntilItReturns`, `HasASegmentThatCannotBeSyncedAtAStart`; `test_node_starts_with_one_unreadable_file.py`.
