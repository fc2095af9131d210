# A renamed source that gained a file stayed unfinished

**Found by:** an independent tester (a model), payments.

**Symptom:** The saved upload had a cost of 400, and its old path stayed in `ls` with 2,300.

**Cause:** Only attempts of the same path or size were merged.

**Fix:** An upload also merges a smaller attempt that shares half of its chunks, if that was a stream, a part
of this source, or a path that no longer exists. A larger attempt at another path stays: saving `day/A001`
does not finish `day`.

**Tests:** `tests/faults/payments/test_renamed_source_replaces_unfinished_upload.py`,
`StateDatabaseTest.LargerUploadMergesOnlyAttemptsThatItCanContain`.
