# `?` did not match a sharp s in `find`

**Found by:** an independent tester (a model), client.

**Symptom:** `Stra?e.mov` had no match.

**Cause:** Full case folding turns that letter into two.

**Fix:** A pattern with `?` or a set is also matched against names that are folded character by character.

**Cost:** Such a search decodes every file list.

**Tests:** `tests/faults/client/test_find_wildcard_matches_sharp_s.py`.
