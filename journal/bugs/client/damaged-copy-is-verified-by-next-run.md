# A copy that one run had found damaged was verified in the next

**Found by:** an independent tester (a model), drives.

**Symptom:** The repeated command ended with status 0 and `is_verified`, while the copy's clip had a wrong byte.

**Cause:** Damage was kept in memory, and a resumed upload does not read what it has saved.

**Fix:** The home stores the damage (`copies/*.damaged`). A later run rereads that whole copy from its device, and clears the mark
only if all of it equals the card's checksums.

**Cost:** One reread of a marked copy in each run.

**Considered:** Clearing the mark only with the card would fail for good a copy that was read while another drive was at its path.

**Tests:** `tests/faults/client/test_damaged_copy_stays_damaged_after_resume.py`;
`CopiedCardTest.DamageThatARepeatHasFoundStaysUntilTheCopyRereadsEqual`.
