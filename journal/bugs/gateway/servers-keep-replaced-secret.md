# After `key rotate`, running servers were stale or refused every name

**Found by:** an independent tester (a model), connectors.

**Symptom:** A mount served a replaced clip for ever, a gateway answered 403, and the S3 endpoint needed a restart.

**Cause:** Only the daemon noticed that its home had a new secret.

**Fix:** The follower of a mount or gateway opens the home again before a poll, so open files and connections continue. The S3 endpoint,
which also pays, starts again in its process with what is left of `--max-total`.

**Cost:** A rotation resets the S3 connections.

**Tests:** `tests/faults/connectors/test_mount_follows_project_after_key_rotation.py`,
`tests/faults/connectors/test_names_are_current_or_fail.py`.
