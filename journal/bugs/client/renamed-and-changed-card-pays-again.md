# A card of 0.3.0 that was renamed and changed paid for its packs again

**Found by:** a review of the project's records (a model).

**Symptom:** The repeated `put` omitted system metadata, which shifted all later packs.

**Cause:** The search for the earlier layout required the name or the size.

**Fix:** The unused ones of its four candidates are the trees of earlier releases that are nearest in size. Their content decides.

**Cost:** Up to four more manifest chunks for a source with system metadata, in an account with such trees.

**Considered:** A tree beyond those four, or beyond 512 directories, is still missed: finding it needs every manifest of the
account.

**Failed attempt:** Examining every tree of the earlier releases found the card. An independent tester (a model) then showed that each new card with metadata took 25 s longer beside one old upload of 3,000
directories, and 89 s longer beside a lost one. That is worse than paying once for some packs, so it was undone.

**Tests:** `EarlierLayoutTest.RenamedAndGrownDirectoryPaysOnlyForItsChange`; `RenamedAndGrownDirectoryIsFoundAmongManyOfItsSize`, which is expected to fail; `test_earlier_uploads_delay_no_new_card.py`.
