# verdict-skips-relative-layer

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** SAFE TO ERASE can come from a cache if the card is below an overlay with a relative `lowerdir`.

**Cause:** `list_overlay_layers` drops relative layers.

**Fix:** open. Proposed: deny the verdict for such a layer.

**Tests:** `tests/faults/client/test_verdict_skips_relative_layer.py`, which is expected to fail.
