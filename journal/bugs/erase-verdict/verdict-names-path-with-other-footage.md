# SAFE TO ERASE named a path that had the next card's footage

**Found by:** a review of the project's records (a model).

**Symptom:** After `--copy-to`, the next card went into the reader. `put` printed SAFE TO ERASE with that path and a warning, and
exited with 0.

**Cause:** The verdict on the copied card was reported as one on its path.

**Fix:** `SourceOutcome::is_safe_to_erase` is about the path, and false while that has other footage. `put` then says that the
card is saved and verified, by its name and the time of reading, with `erase_check` `other_card` and status 1.

**Cost:** A script that feeds the next card into the reader during the upload must accept `other_card`.

**Tests:** `tests/faults/client/test_verdict_does_not_cover_other_footage_at_its_path.py`;
`LocalCopyTest.QueuedJobsOfOnePathKeepTheirCardsApart`.
