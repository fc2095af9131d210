# A watch recorded the clips of an ejected card as saved

**Found by:** an independent tester (a model), queue.

**Symptom:** A card below a watched directory was ejected while the watch's job awaited its turn. The job ended as saved without
its clips, and the watch never took them again.

**Cause:** A saved job kept each file that it had been given, whatever the upload had read.

**Fix:** A job keeps only `SourceOutcome::saved_fingerprints`, and marks them as confirmed (`queue.sqlite` version 2). All rows of
version 1 are unconfirmed, and an audit compares them with their job's link once the files are present.

**Rejected:** Releasing all rows of version 1 would have put back each clip that a user has since moved or removed. A job's link
never changes, so the comparison with it does not. **Cost:** each watched file is read once after the upgrade. Release 0.4.0
refuses the new `queue.sqlite`.

**Tests:** `test_watch_saves_files_of_card_ejected_while_queued.py`, `test_queued_verdict_is_about_card_that_was_added.py`,
`WatchTest.TakesFilesAgain*`, `WatchTest.SavesAnUnconfirmedFileButRestoresNoRemovedOne`.
