# A killed `get --mhl` could leave a history unreadable

**Found by:** an independent tester (a model), client.

**Symptom:** By reading the code: an empty generation made every later `--mhl` fail with `corrupt_data`.

**Cause:** Without an exclusive rename, the name is created before the content.

**Fix:** That now happens only on a share, and an empty generation that the chain file does not list is skipped.

**Tests:** `tests/faults/client/test_unchained_empty_generation_is_ignored.py`.
