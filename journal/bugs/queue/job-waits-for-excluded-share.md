# A job waited for a share in an excluded directory

**Found by:** an independent tester (a model).

**Symptom:** While a share at or below an excluded directory hung, the job did not end. `put` had the same scan.

**Cause:** The scan took the status of each excluded path, and counted the files below it. The search for a renamed clip of a copied card walked them too.

**Fix:** Both take the excluded shares from the mount table, and access nothing at or below them.

**Cost:** The count of skipped files omits such a share, and is a lower bound. An excluded local drive is still counted, because that count tells the user what a verdict leaves out.

**Test:** `test_job_ignores_hung_excluded_share.py`.
