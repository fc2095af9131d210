# A card that "can be removed" was busy

**Found by:** a lead of an independent tester (a model), cards.

**Symptom:** An exFAT card stayed in its reader after its copy. During the verdict's reread, `umount` failed as busy while the job said that the card could be removed.

**Cause:** Without change times, only that read shows a rewritten take, and a read keeps a file open.

**Fix:** During that phase the job says to pause it first. The read stays, because the refusal of an ejection loses nothing, and a missed change can.

**Not changed:** `put` has printed its line before that phase. The guide says to interrupt and repeat it.

**Test:** `test_job_says_how_to_remove_card_during_reread.py`.
