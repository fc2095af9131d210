# A repeated `put --into` succeeded although the card stayed unreadable

**Found by:** an independent tester (a model), client.

**Symptom:** `get` of the printed path failed with `unavailable`.

**Cause:** Equal keys counted as a copy that exists. They prove equal content, but its manifest blocks and packs may be
in other chunks than those just stored.

**Fix:** Only equal slices are skipped. All others of the earlier copy are read, which rebuilds them if possible. If one
is lost, the card is added as `NAME (2)`.

**Cost:** Repeating a differently packed card fetches its earlier packs.

**Tests:** `tests/faults/client/test_repeated_put_into_replaces_lost_card.py`, `GraftTest.AddsCardWhoseEarlierPackIsLost`.
