# A resent part left its file in the spool, or did not replace a lost one

**Found by:** independent testers (models), connectors and clients.

**Symptom:** 12 parts that were each sent twice left 60 MiB in a spool of 20 MiB. A part with a lost chunk could be sent again any number of
times, and each completion got 503.

**Cause:** `record_part` dropped a copy as soon as the stream had begun to read the earlier one, before that was checked, and did not remove
its file.

**Fix:** The new copy is dropped only once the earlier one is checked, for which it waits up to 10 s, and its file goes whenever it is not
recorded. A saved part that no node supplies is `InvalidPart`.

**Cost:** A part that is resent during a slow check restarts its stream.

**Tests:** `tests/faults/connectors/test_repeated_parts_stay_within_spool_size.py`,
`tests/faults/connectors/test_resent_part_replaces_lost_part.py`.

**Also fixed:** A part that arrived during the completion failed that with `SlowDown`. The completion now checks its list again and continues
(`test_late_repetition_of_part_fails_no_completion`).
