# `get --update` on exfat-fuse duplicated a directory

**Found by:** an independent tester (a model), client.

**Symptom:** `Acme Inc.` was fetched again as `Acme Inc%2E`.

**Cause:** A regression: the probe inferred all rules of Windows from a refused `?`.

**Fix:** It also creates and lists a device name and names with a final dot and space. If the drive keeps them, only
forbidden characters are escaped.

**Tests:** `tests/faults/client/test_update_duplicates_no_escaped_names.py`.
