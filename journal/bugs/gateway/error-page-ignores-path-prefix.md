# The gateway's error page ignored a path prefix

**Found by:** an independent tester (a model), client.

**Symptom:** Behind a proxy with a path prefix, "Open another link" led out of the gateway.

**Cause:** Its URL was `/`.

**Fix:** It is relative to the request's path. The page for a request that could not be read has no such link.

**Tests:** `tests/faults/connectors/test_webdav_copies_files_behind_path_prefix.py`.
