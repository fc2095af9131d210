# A verdict on an earlier link covered the grown project

**Found by:** an independent tester (a model), client.

**Symptom:** `ls` showed a project as safe to erase after only its first part was verified.

**Cause:** The verdict was recorded for the link's successor.

**Fix:** A good result is recorded only if the verified path has the same totals in the present link. The source is also
scanned before the record, not only after it.

**Tests:** `tests/faults/client/test_earlier_link_verdict_excludes_later_additions.py`.
