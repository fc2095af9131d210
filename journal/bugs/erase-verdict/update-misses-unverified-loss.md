# An update succeeded although a clip that it called saved had lost its chunks

**Found by:** a review of the fix for lost chunks in updates (a model).

**Symptom:** Unless a verification had failed before, `put --update` exited with 0, and `get` then failed.

**Cause:** The update compared only the manifest's keys.

**Fix:** It asks the holders of each chunk of the equal files, one after the other, until one has checked its copy against the address. If none has, the update audits its files, which stores the lost chunks again.
That answer is no proof, so the verdict still challenges five holders.

**Cost:** One lookup, and one node's read, for each chunk of the source that is already saved. The client reads and downloads no more data than before.

**Failed attempt:** Listing the chunks by the source's paths also visited a forged file of the same name, and failed the update.

**Tests:** `test_update_stores_chunks_lost_without_verification.py`.

**Follow-up, from an independent tester (a model):** A lost pack cannot be stored again from one file, so the update saves a numbered copy, and each later one waited for that pack again. The home now remembers
such a file, and compares it last: `test_update_after_lost_pack_ends_in_time.py`.
