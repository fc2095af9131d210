# A chunk was rebuilt only from its first stripe

**Found by:** an independent tester (a model), client.

**Symptom:** `get` and `repair` gave up on chunks that the parity of a grown card could rebuild.

**Cause:** Loads and repairs were keyed by address alone.

**Fix:** They are keyed by stripe too. `repair` tries every stripe of the whole link until none makes progress. A reader
remembers which stripe rebuilt a chunk, and `get` makes another pass if a later file has recovered what an earlier one
lacked.

**Cost:** A chunk that is in two stripes may be fetched twice.

**Tests:** `tests/faults/client/test_shared_chunk_is_rebuilt_from_any_stripe.py`,
`GraftTest.ChunkIsRebuiltFromAnyOfItsStripes`.
