# A repeated `put --into` did not restore the root of a renamed project

**Found by:** an independent tester (a model), client.

**Symptom:** `put` and `get` failed with `unavailable`.

**Cause:** The replay used the latest catalog entry of each link. That has the current name, and no `replaced_link`, so
no addition but a project's first could be replayed either. Nor did the replay try the root time that separates projects
with equal content.

**Fix:** It uses the earliest entry of each link, and tries the times of earlier projects of that size.

**Cost:** The index keeps two entries for each link in memory.

**Tests:** `tests/faults/client/test_renamed_project_is_stored_again.py`,
`tests/faults/client/test_later_addition_is_stored_again.py`.
