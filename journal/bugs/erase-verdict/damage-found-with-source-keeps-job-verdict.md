# A job stayed SAFE TO ERASE after `verify --source` had found lost chunks

**Found by:** an independent tester (a model), in the fix that withdraws a damaged card's verdict.

**Symptom:** `verify --source` and `get` failed, while the job and "Is this the card in the reader?" approved the card.

**Cause:** A failed erase check always recorded `not_safe_to_erase`, and the jobs' review withdraws a verdict only for `damaged`.

**Fix:** An erase check whose probe finds damage records `damaged`, as a plain `verify` does. Withdrawing for every failed check was rejected, since comparing the wrong card fails too.

**Test:** `test_job_verdict_follows_damage_found_with_source`.
