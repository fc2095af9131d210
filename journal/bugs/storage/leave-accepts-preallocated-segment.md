# `leave` took a file of the right size for a restored segment

**Found by** independent testers (models), repair and storage.

**Symptom.** "Safe to switch off" while half of a lost segment was restored into a preallocated file, and after the newest segment had lost its end together with the index.

**Cause.** `segment-list` and the damage log knew only a segment's size, and for the open segment only that of its first write. A scan takes holes for erasures.

**Fix.** Both also have the bytes of the records. An entry ends only once a scan lists exactly those, or a file without holes, and the log records that end, because later erasures make holes again.
The list follows each change within 10 s, and a stop. It does not shrink while the log cannot be written, so the loss of the index then hides no missing segment either.

**Cost.** `segment-list` has version 2, and is written up to every 10 s: 384 KB at 16 TB. A segment with holes whose loss release 0.4.0 has logged, or that is restored from an older backup, needs `--ignore-damaged`.
A crash still hides the loss of the last 10 s of writes, if the index is lost too.

**Tests.** `DamageReportTest.HasASegmentWhoseRestoreHasOnlySetItsSize` and its neighbors; `test_leave_waits_for_preallocated_segment.py`, `test_leave_counts_shortened_newest_segment.py`.
