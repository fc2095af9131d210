# `get --update --mhl` always failed once a card was fetched again

**Found by:** an independent tester (a model), client.

**Symptom:** `hash_mismatch` named a generation that was deleted with the card.

**Cause:** A regression: every referenced generation was required, also one that only the local copy had.

**Fix:** With `--update`, an absent generation is a warning if its directory still has a history, against which the
files are checked. An absent history still fails.

**Cost:** The erase verdict of that directory is still denied, on purpose: the absent generation may have listed other
files.

**Tests:** `tests/faults/client/test_refetched_card_passes_mhl.py`.
