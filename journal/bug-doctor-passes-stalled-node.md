# `doctor` passes a node that stays syncing

**Found by:** a review of a related fix (a model).

**Symptom and cause:** `syncing` is only a warning, however long the downloads have stalled.

**Fix:** none has been tried yet.

**Tests:** `tests/faults/membership/test_doctor_passes_stalled_node.py`, which is expected to fail.
