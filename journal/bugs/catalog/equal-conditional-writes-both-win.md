# Two equal conditional writes both succeed

**Found by:** an independent tester (a model), connectors.

**Symptom:** Two endpoints answered 200 to `If-None-Match: *` with the same key and bytes.

**Cause:** A commit took any entry with its link for its own, whose answer was lost.

**Fix:** It looks for the token of its own charge.

**Test:** `test_identical_conditional_writes_have_one_winner`.
