# A card of 0.3.0 that was renamed and changed paid for its packs again

**Found by:** a review of the project's records (a model).

**Symptom:** The repeated `put` omitted system metadata, which shifted all later packs.

**Cause:** The search for the earlier layout required the name or the size.

**Fix:** Every tree of an earlier release is a candidate, the nearest in size first. Their content decides.

**Failed attempt:** Four candidates among 512 directories missed the card as soon as four others were nearer in size, as the full cards of one camera are.

**Cost:** For a new source with system metadata, one small download for each upload, card and project directory that a release up to 0.3.0 has saved, 32 at a time.

**Tests:** `EarlierLayoutTest.RenamedAndGrownDirectoryPaysOnlyForItsChange`, `RenamedAndGrownDirectoryIsFoundAmongManyOfItsSize`.
