# A job stayed COPIED without its copy, or lost that state with an absent drive

**Found by:** an independent tester (a model), drives and queue.

**Symptom:** A job said that its card could be removed while it read that card, because the copy was deleted. Another forgot its
copies after a start without drives, and then waited for all of them.

**Cause:** The record was written only at the end of a copy or a run, and from an outcome that did not tell an absent drive from a
lost copy.

**Fix:** A run examines its copies every 5 s, and at its start and end. A copy counts as lost if it is damaged, or absent while
its drive is present. An absent drive changes nothing, and one verified copy suffices to run.

**Tests:** `test_job_is_not_copied_while_it_needs_its_card.py`, `test_copied_job_needs_only_one_copy_or_card.py`,
`job_run_test.cpp`, `test_deleted_copy_is_unverified`.
