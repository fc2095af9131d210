# A job stayed SAFE TO ERASE after `verify` had found damage

**Found by:** an independent tester (a model), checking the fixes of the queue.

**Symptom:** `ls` showed the upload as damaged, while its job, whose card was the only copy, was safe to erase.

**Cause:** The review looked only at removals.

**Fix:** It also withdraws the verdict while the project's latest verdict is `damaged` for an overlapping path.

**Tests:** `test_job_verdict_follows_found_damage.py`.
