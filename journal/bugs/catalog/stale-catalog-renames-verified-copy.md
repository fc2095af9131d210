# A stale catalog let `put` rename a verified copy

**Found by:** an independent tester (a model), client.

**Symptom:** A copy that a concurrent `put --verify` had declared safe to erase became `A001 (unverified)`.

**Cause:** `put` looked for a verdict only in the catalog that it had read before the verification.

**Fix:** The check is repeated inside the catalog's conditional append. A verdict for a parent directory counts too, if it
was given after the copy was added.

**Tests:** `tests/faults/client/test_stale_catalog_renames_no_verified_copy.py`,
`CatalogIndex.AVerdictForADirectoryCoversOnlyEarlierAdditions`.
