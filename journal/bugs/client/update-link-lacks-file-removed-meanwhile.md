# `put --update` succeeds with a link that lacks an unchanged file

**Found by:** an independent tester (a model).

**Symptom:** Another computer removed the file during the upload.

**Cause:** The commit checked only that the directory existed.

**Fix:** It fails with `busy` unless the directory extends the one that was compared.

**Cost:** The removal of an unrelated file of that directory also needs a repetition, which pays for no data.

**Test:** `test_update_link_has_file_removed_meanwhile`.
