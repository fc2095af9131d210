# An unreadable recovery kit failed every `put`

**Found by:** an independent tester (a model), client.

**Symptom:** With the kit linked to an unplugged drive, `put` paid, saved and listed the upload, then exited
with 1.

**Cause:** `Catalog::replicate_link` returned each error of the check of the home's kit, on which the link
does not depend.

**Fix:** `put`, `verify` and `repair` report that error as a warning and continue. `init` and `key rotate`,
which must write the kit, still refuse.

**Tests:** `tests/faults/client/test_put_succeeds_with_unreadable_kit.py`.
