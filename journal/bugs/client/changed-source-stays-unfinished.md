# A file that changed during `put` stayed unfinished

**Found by:** an independent tester (a model), client.

**Symptom:** After the successful repeat, `ls` still advised it.

**Cause:** An attempt of another size was replaced only if it shared chunks.

**Fix:** A single file replaces the idle attempts of its path, and a directory also those that never paid.
Another directory at that path may be another card, so its attempt stays until `forget SOURCE`.

**Tests:** `tests/faults/client/test_changed_source_leaves_no_unfinished_upload.py`.
