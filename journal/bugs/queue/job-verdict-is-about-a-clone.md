# A job said SAFE TO ERASE for an edited clone of its card

**Found by:** an independent tester (a model), checking the fixes of the card's identity.

**Symptom:** Two cards had equal names, sizes and times, and differed between the samples of one take. They shared one job, whose verdict was about whichever was in the reader.

**Cause:** Samples were taken as proof that a card is the one that was added.

**Fix:** A job also stores what no clone has: the change times of the files, or else the boot id and the kernel's sequence number of the inserted medium. It compares that when it copies the card, or else at its verdict.
If it differs, the card is saved, but the job is not safe to erase until the page has compared the card in the reader. A repeated `queue add` with another such id gets its own job.

**Considered:** Reading the whole card in `queue add` would delay each copy by that read. Mount ids are reused.

**Cost:** The same card also loses its id by a reconnection, a restart or a `chmod`, and then needs that check.

**Open:** Windows, macOS, a share before Linux 6.8, and a share whose server gets the clone give no such id, so their drives without change times still rest on the samples.
Only a hash of the whole card in `queue add` would close that, and would block each such command for the time of that read. CHECK THE CARD for each of those jobs would refuse ordinary use.

**Tests:** `test_job_gives_no_verdict_for_clone.py`, whose case `share_server` is expected to fail, and `test_cards_that_differ_outside_samples_get_two_jobs.py`.

**Follow-up, from an independent tester (a model):** An update, a card that is mounted below the source, and a crash just after a short copy escaped the check. The id now covers each mounted drive and an update without change times,
and a mismatch is stored before the copy starts.
Tests: `test_job_gives_no_verdict_for_clone_in_update_or_below_source.py`, `test_killed_job_remembers_clone.py`.

**Shares and updates:** A drive without a disk's sequence number now has the unique mount id of Linux 6.8, which is not reused. An update with change times counts as the same instance if each file that it had is unchanged,
or if its directory is the same inode on a medium that has stayed connected. It stores the fingerprints of up to 4,096 files, which is 32 KiB in its record.
Cost: a share or ZFS dataset that is mounted again, or that the daemon sees in another mount namespace, needs the check.
Tests: the cases `share` and `ext4_update`, and `JobRunTest.UpdateKeepsItsVerdictAfterAdditionsButNotForAClone`.

**A second copy, from an independent tester (a model):** The mismatch was stored only if the job had no verified copy yet. It is now stored before each copy, and no run clears it: the queue's next report could be older than that write,
and the original card's return does not replace the clone's record at once. Tests: `test_killed_job_remembers_clone_of_second_copy.py`, `JobRunTest.StoresAnotherInstanceBeforeItCompletesADamagedCopy`.

**Regression, from an independent tester (a model):** The id also covered drives in excluded directories, so their ejection cost the verdict. It now skips them. Test: `test_job_ignores_excluded_drive.py`.
