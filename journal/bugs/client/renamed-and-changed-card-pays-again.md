# A card of 0.3.0 that was renamed and changed paid for its packs again

**Found by:** a review of the project's records (a model).

**Symptom:** The repeated `put` omitted system metadata, which shifted all later packs.

**Cause:** The search for the earlier layout required the name or the size.

**Fix:** The unused ones of its four candidates are the trees of earlier releases that are nearest in size. Their content decides.

**Cost:** Up to four more manifest chunks for a source with system metadata, in an account with such trees.

**Failed attempt:** Examining every tree of the earlier releases found the card. An independent tester (a model) then showed that each new card with metadata took 25 s longer beside one old upload of 3,000
directories, and 89 s longer beside a lost one. That is worse than paying once for some packs, so it was undone.

**Second fix:** If those four fail, eight files of the source are looked up by path and size in every tree of the earlier releases that is not older than they are.
The lookups run concurrently, and end once none has finished for 5 s, which is all that a lost manifest costs. 
An independent tester (a model) showed that this missed a camera whose clock is ahead, and a copy without times. So older trees are examined too, the nearest in size first: four, and one for each pack of the source.

**Open:** Beyond those, such a card pays for its packs again. It cannot be told from a new card, which would then fetch more manifests than it has packs to spare.
The catalog has only an upload's name, size, counts and time, and each may have changed, so a complete search reads a manifest chunk of every old upload. Every new card with system metadata would pay that: up to 1 MiB for each old upload,
to spare one card its packs once. A higher bound would pass the test and keep the bug. A complete fix needs a lasting index of the old trees in the home, which was not built.

**Also:** Undoing the failed attempt had made a candidate with an invalid manifest fail an unrelated `put` again, as an independent tester (a model) saw by reading. So did one of an unknown version.

**Tests:** `test_renamed_card_of_release_0_3_pays_once.py`; `EarlierLayoutTest.SmallCardWithLaterTimes*`, which is expected to fail; `EarlierLayoutTest.RenamedAndGrown*` and `CandidateWithAnInvalidManifestFailsNoUpload`; `test_earlier_uploads_delay_no_new_card.py`.
