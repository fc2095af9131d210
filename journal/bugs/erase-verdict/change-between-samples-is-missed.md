# A card that differed only between its samples counted as the same

**Found by:** independent testers (models), checking the fixes of the card's identity.

**Symptom:** On exFAT, a take was rewritten in part and kept its size and time. `put A B --verify`, the verdict of a copied card and the page's check of the reader
approved it. Two cards whose takes had silence in the middle shared one job, and on ext4 so did any two that the identity does not tell apart. The report merged their rows.

**Cause:** Each of these checks read one sample of each file, or none.

**Fix:** Without change times, a verdict rereads the whole card if further sources were verified since, or if its comparison has aged by more than it took. A read cannot be more
recent than its own duration, so an earlier repetition gains nothing. A copied card that is still at its path is read once more, and the page's check compares every file.
On every drive, a job samples the start, middle and end of each file, and reads on from a periodic middle to the next signal. The report uses those samples.

**Cost:** Up to one more read of such a card for each verdict. The page's check takes as long as reading the card. `queue add` reads three blocks of each file.

**Wrong guess:** Reading all of a file whose middle has any repetition would read ordinary clips in full, because their frames have padding.

**Left open then** ([later](../queue/job-verdict-is-about-a-clone.md)): A job takes an edited clone of its card for that card. Only reading the whole card in `queue add` tells them apart, because the first is gone when the second arrives. No job, copy or
page would start for the minutes or hours of that read, so it was not done. The job's verdict is true of the card in the reader, and the page's check refuses the other.

**Tests:** `test_verdict_covers_change_outside_samples.py`, `test_checks_cover_each_byte_of_a_card.py`, `test_cards_that_differ_outside_samples_get_two_jobs.py`,
`test_jobs_tell_cards_apart_on_drive_with_change_times.py`, `test_report_lists_each_card_of_equal_listing.py`.

**Follow-up, from an independent tester (a model):** The reread preceded a wait for the ledger, so its age is now tested after that too. A job of 0.4.0 has no samples, so adding its card again made a second job;
absent samples now match. `test_verdict_rereads_card_after_ledger_outage.py`, `test_repeated_add_updates_job_of_release_0_4.py`.
