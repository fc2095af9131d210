# The audit of an update ignored `--dry-run` and `--retry-for`

**Found by:** an independent tester (a model), cards; the second by a developer (a model), from reading.

**Symptom:** `put --update --dry-run` sent the lost chunks of equal files, and reported 0 bytes. It paid nothing. An outage of over 90 s during the audit failed an update, whatever its `--retry-for`.

**Cause:** The audit stores chunks through the call that a reader uses for a rebuilt chunk, which has one attempt and knows no command.

**Fix:** The job has a mode for that call. An upload retries it as any other save. A dry run only asks the ledger whether the chunk is paid, and does not remember a team's audit as done.
It still restores a project's lost manifest, without which it has no estimate.

**Tests:** `test_dry_run_of_update_sends_no_chunk.py`, `UpdateTest.AuditWaitsThroughAnOutageOfTheNodes`.
