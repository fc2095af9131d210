# An inner history hid a damaged clip

**Found by:** an independent tester (a model), client.

**Symptom:** A clip that contradicted the outer history was safe to erase.

**Cause:** Expected hashes were a map by format, in which the nearest history won.

**Fix:** They are a set, and a file must have every hash of every history above it.

**Tests:** `tests/faults/client/test_mhl_inner_history_hides_no_damage.py`.
