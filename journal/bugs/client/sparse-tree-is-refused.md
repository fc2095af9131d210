# `get` refused a sparse file that would fit

**Found by:** an independent tester (a model), client.

**Symptom:** `disk_full` for 64 MiB, of which 1 MiB was data, on a drive of 4 MiB.

**Cause:** The check of free space used the nominal size.

**Fix:** If that does not fit, the pieces of zeros are counted from the manifest and subtracted.

**Tests:** `test_sparse_file_fits_a_smaller_drive`.
