# One file stopped a whole watch

**Found by:** an independent tester (a model), queue and reports.

**Symptom:** A temporary file that was renamed, an unreadable directory, an empty file, or a file above the balance kept all later
clips from being saved.

**Cause:** A scan failed at its first error. A job's files succeeded or failed together, and an open job blocked the next. A
refusal for funds was repeated for as long as the balance was equal, before the files were looked at.

**Fix:** A scan skips such entries. A run that lacks funds or cannot read repeats with the smaller half of its files, and a job
that waits for funds takes new files. A refusal is repeated only for the same balance and files, and expires after 20 times its
duration, at least a minute. `watch list` names a waiting or paused job.

**Rejected:** A new job beside each waiting one would fill the queue while the balance is empty. Halving for `--max-total` would
evade the limit, so only files that exceed it alone are left out.

**Tests:** `test_watch_saves_files_while_others_are_renamed.py`, `test_watch_saves_files_beside_unreadable_directory.py`,
`test_watch_continues_after_*.py`, `watch_test.cpp`, `JobRunTest.UpdateThatLackedFunds*`.

**Follow-up:** A second tester (a model) found that a file which exceeds the limit only with its parity and manifests still held up the others. The estimate now
includes those: `test_watch_saves_clips_beside_refused_file.py`.
