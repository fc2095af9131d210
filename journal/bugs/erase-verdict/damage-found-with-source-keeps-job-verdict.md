# A job stayed SAFE TO ERASE after `verify --source` had found lost chunks

**Found by:** an independent tester (a model), in the fix that withdraws a damaged card's verdict.

**Symptom:** `verify --source` and `get` failed, while the job and "Is this the card in the reader?" approved the card.

**Cause:** A failed erase check always recorded `not_safe_to_erase`, and the jobs' review withdraws a verdict only for `damaged`.

**Fix:** An erase check whose probe finds damage records `damaged`, as a plain `verify` does. Withdrawing for every failed check was rejected, since comparing the wrong card fails too.

**Test:** `test_job_verdict_follows_damage_found_with_source`.

**Open, from the same tester:** once a whole project is found damaged, the review also withdraws the verdicts of later, intact cards. Comparing the times was not done, because another computer's
slow clock would then hide real damage. The record should name the damaged files' path instead. `test_verified_card_is_safe_in_damaged_project` is an expected failure.
