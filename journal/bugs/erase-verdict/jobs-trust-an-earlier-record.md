# A job trusts an earlier record of its card

**Found by:** an independent tester (a model), with the real programs and exFAT images.

**Symptom:**
1. A card was saved with `queue add --copy-to --verify`. 16 bytes of a clip's header then changed, with the same size and time. A second job said
   SAFE TO ERASE and paid nothing, and neither the network nor the copy had the new bytes. A second job also called a copy with an overwritten clip verified.
2. A job failed because its card had gained a clip since the copy. With the card removed, `queue resume` made it safe to erase. A repeated `put` did the same.
3. After a second job of one card with another `--copy-to`, the first job waited for the card, although it had said that the card could be removed.

**Cause:** A record is found by the card's path and sampled identity, not by the job that wrote it. So a new job adopts it without reading anything, or replaces it.
Nothing records that a run has seen the card differ from it.

**Tests:** `tests/system/test_queue_repeated_jobs.py`.

**Fix:** A record belongs to the queued job that wrote it. `put`, `verify --source`, `queue add` and each verdict compare the card at their path with all unfinished records
of that path, and mark a changed one in the home. Only a new read of the card removes the mark.
