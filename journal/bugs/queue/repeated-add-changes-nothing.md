# Adding a job again kept its absent drive, its pause and its limit

**Found by:** an independent tester (a model), queue and drives.

**Symptom:** The guide's remedy for a deleted `.larkspur-drive` returned the job that waited for ever. A lower limit added a
second job beside the first.

**Cause:** The comparison of requests ignored the drives and included the limits, and a match was returned unchanged.

**Fix:** The unfinished job takes the new limits and drives, and resumes. A run with outdated options is stopped. A drive that is
unmounted at that time stays the expected one.

**Tests:** `test_readded_job_accepts_present_copy_drive.py`, `JobRunTest.RepeatedRequest*`.

**Follow-up:** A second tester (a model) found that a running job kept its earlier drives, and so reported a copy that the present drive lacked. New drives
now stop the run too: `test_readded_copied_job_copies_to_present_drive.py`.
