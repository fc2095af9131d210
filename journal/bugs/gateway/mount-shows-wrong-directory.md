# A mount listed a moved directory as empty, a deleted bucket, or an earlier version

**Found by:** independent testers (models), connectors and clients.

**Symptom:** `cp -r .` in a moved card succeeded without a file. A bucket that was created again never appeared. The end of a slow listing
put open subdirectories back to the old version.

**Cause:** A vanished directory was replaced by an empty one. The name was resolved once. A listing joined the entries of its old cursor to
the new parent, so they counted as current.

**Fix:** A vanished directory gives `ESTALE`; the C library would take `ENOENT` for the end of a listing. The name is resolved again until
the ledger has confirmed it, and whenever its project is no longer listed. A listing keeps its own parent, and the kernel does not cache the
entries of an outdated one.

**Tests:** `tests/faults/connectors/test_moved_directory_is_not_listed_as_empty.py`,
`tests/faults/connectors/test_mount_follows_recreated_bucket.py`,
`tests/faults/connectors/test_slow_listing_reverts_no_mounted_directory.py`, `tests/faults/connectors/test_names_are_current_or_fail.py`.
