# A job said SAFE TO ERASE for an edited clone of its card

**Found by:** an independent tester (a model), checking the fixes of the card's identity.

**Symptom:** Two cards had equal names, sizes and times, and differed between the samples of one take. They shared one job, whose verdict was about whichever was in the reader.

**Cause:** Samples were taken as proof that a card is the one that was added.

**Fix:** A job also stores what no clone has: the change times of the files, or else the boot id and the kernel's sequence number of the inserted medium. It compares that when it copies the card, or else at its verdict.
If it differs, the card is saved, but the job is not safe to erase until the page has compared the card in the reader. A repeated `queue add` with another such id gets its own job.

**Considered:** Reading the whole card in `queue add` would delay each copy by that read. Mount ids are reused.

**Cost:** The same card also loses its id by a reconnection, a restart or a `chmod`, and then needs that check.

**Open:** Windows, macOS and shares have no such number, so their drives without change times still rest on the samples.

**Tests:** `test_job_gives_no_verdict_for_clone.py`, whose case `share` is expected to fail, and `test_cards_that_differ_outside_samples_get_two_jobs.py`.

**Follow-up, from an independent tester (a model):** An update, a card that is mounted below the source, and a crash just after a short copy escaped the check. The id now covers each mounted drive and an update without change times,
and a mismatch is stored before the copy starts. An update on a drive with change times stays open (`[ext4_update]`), since its files may change.
Tests: `test_job_gives_no_verdict_for_clone_in_update_or_below_source.py`, `test_killed_job_remembers_clone.py`.
