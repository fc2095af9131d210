# WebDAV copies nothing behind a path prefix

**Found by:** a review of a related fix (a model).

**Symptom and cause:** a proxy strips the prefix, so the paths in the listing lack it. `rclone` ignores those entries, and succeeds.

**Fix:** none has been tried yet.

**Tests:** `tests/faults/connectors/test_webdav_behind_path_prefix.py`, which is expected to fail.
