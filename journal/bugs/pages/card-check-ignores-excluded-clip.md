# The check of the reader confirmed a card that had gained an excluded clip

**Found by:** an independent tester (a model), clients.

**Symptom:** A job's pattern matched nothing at first, and then a new clip. The page said that the card had no new files.

**Cause:** The check scanned with the job's exclusions, and ignored what they omitted.

**Fix:** The omissions must equal those of the job, and pass the conditions of a verdict.

**Tests:** `test_card_check_names_later_excluded_clip.py`.
