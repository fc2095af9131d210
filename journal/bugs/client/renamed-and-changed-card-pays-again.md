# A card of 0.3.0 that was renamed and changed paid for its packs again

**Found by:** a review of the project's records (a model).

**Symptom:** The repeated `put` omitted system metadata, which shifted all later packs.

**Cause:** The search for the earlier layout required the name or the size.

**Fix:** The unused ones of its four candidates are the trees of earlier releases that are nearest in size. Their content decides.

**Cost:** Up to four more manifest chunks for a source with system metadata, in an account with such trees.

**Considered:** A tree beyond those four, or beyond 512 directories, is still missed: finding it needs every manifest of the
account.

**Tests:** `EarlierLayoutTest.RenamedAndGrownDirectoryPaysOnlyForItsChange`.
