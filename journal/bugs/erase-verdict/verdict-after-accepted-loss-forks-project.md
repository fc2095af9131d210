# A verdict after an accepted loss lists a project twice

**Found by:** an independent tester (a model), clients.

**Symptom:** After `--accept-lost-records`, only `verify --source` runs. When the lost addition returns, the project is listed twice and its name is ambiguous.

**Cause:** The verdict is a new entry for the replaced link, and a link counts as replaced only by a higher revision.

**Considered, not run:** Letting an equal revision replace the link. That has no effect now that new entries
[skip the revisions of absent records](safe-to-erase-with-missing-forget-record.md). The index would have to distinguish a verdict from a `put --name` that lists an earlier link deliberately.

**Test:** `test_verdict_after_accepted_loss_does_not_fork_project`, expected to fail.

**Since fixed:** see [unknown catalog entries](../client/unknown-catalog-entries.md).
