# `repair --all` waits for one unstored record again with each upload

**Found by:** an independent tester (a model), after the first fixes.

**Symptom:** 20 uploads took 150 s with `--retry-for 5s` on full nodes.

**Cause:** Each synchronization stored the backlog again.

**Fix:** A job repeats a failed backlog only after 10 minutes, and the loop ends once saves have failed for twice the timeout.

**Test:** `test_repair_of_all_uploads_ends_after_retry_for`.
