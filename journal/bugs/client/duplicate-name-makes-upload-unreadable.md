# A name that was listed twice made an upload unreadable

**Found by:** an independent tester (a model), client.

**Symptom:** `put` of a damaged exFAT card succeeded, and `get` restored nothing.

**Cause:** The scan kept both names, and the reader refused the repeat.

**Fix:** The scan saves the name once, lists the other entry as skipped and denies the verdict, since no path opens that
entry. The writer checks the order of names. The reader skips an entry with the name, type and totals of its
predecessor: earlier releases read both through one path.

**Tests:** `tests/faults/client/test_duplicate_name_makes_no_unreadable_upload.py`,
`HostileManifestTest.ReadsNameThatWasSavedTwice`.
