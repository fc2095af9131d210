# A truncated clip was SAFE TO ERASE although a list had its size

**Found by:** independent testers (models).

**Symptom:** The list had a hidden name, or the clip had taken the path that the same generation names as another clip's
`previousPath`.

**Cause:** Every name with a leading dot was skipped, where only `._*` was meant. Renames were applied one by one.

**Fix:** Only `._*` is skipped. The records of all previous paths are taken out before a generation's entries are added.

**Tests:** `tests/faults/client/test_hidden_hash_list_is_not_ignored.py`, `test_verdict_checks_clip_that_took_a_renamed_path.py`.
