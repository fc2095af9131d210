# A verified card lost its name

**Found by:** an independent tester (a model), client.

**Symptom:** After its source had decayed, a verified copy became `A001 (unverified)`, and the damaged card took its
name (a regression).

**Cause:** Only a recorded verdict for exactly that path protected a copy.

**Fix:** `put` gives that label only to a copy that the same run has added, and removes it only after a read that no
cache has answered. A copy that an earlier, interrupted run has added keeps its name.

**Tests:** `tests/faults/client/test_verified_card_keeps_its_name.py`.
