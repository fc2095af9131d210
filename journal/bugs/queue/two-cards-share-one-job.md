# Two cards that differed only in unsampled takes shared one job

**Found by:** a lead of an independent tester (a model), checking the fixes of the queue.

**Symptom:** `queue add` of the second card returned the first card's job, which then saved only one of them.

**Cause:** A job knew its card only by the identity, which samples 64 files.

**Fix:** On a drive without change times, a job also stores `sample_each_file`, and compares it in a repeated request and after
its scan.

**Cost:** `queue add` and each run read a sample of each file of such a card.

**Tests:** `test_jobs_tell_cards_apart_by_each_take.py`.
