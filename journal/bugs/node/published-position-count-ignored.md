# Running nodes ignored a published `position_count`

**Found by:** an independent tester (a model), operators.

**Symptom:** Only a node that restarted applied it, and then had four times its peers' weight.

**Cause:** The count was computed once, at the start.

**Fix:** Each adopted network file computes it again, with the effect that a restart has.

**Cost:** A change moves chunks on all nodes at once.

**Tests:** `test_published_position_count_is_applied.py` in `tests/faults`; `tests/system/test_position_count.py`
also lowers the count.
