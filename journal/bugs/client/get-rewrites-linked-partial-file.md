# A repeated `get` could rewrite a clip that its user had edited

**Found by:** an independent tester (a model), drives, by reading.

**Symptom:** On NTFS or NFS, a kill between `linkat` and `unlinkat` leaves the partial file linked to the published one. After an
edit and a move of that clip, the repeat repaired it in place.

**Cause:** The partial file was reused whatever its other names.

**Fix:** A partial file with a second link is removed, and fetched anew.

**Tests:** `tests/faults/client/test_get_rewrites_no_file_that_it_has_published.py`.
