# An unreadable chunk kept a joiner's bands syncing for as long as uploads continued

**Found by** an independent tester (a model), in a review of the wait for refused chunks, which had caused it. It was never released.

**Symptom.** All holders listed a chunk that none could read. Two bands of a joiner were still syncing after 490 s; the bound is 300 s.

**Cause.** The wait ended 5 minutes after the last arrival of any chunk, so each upload restarted it.

**Fix.** It ends 5 minutes after the chunk's first refusal. Anti-entropy still asks for the chunk afterwards.

**Tests:** `tests/faults/storage/test_refused_chunk_delays_band_at_most_five_minutes.py`, `CatchUp.WaitsFiveMinutesForARefusedChunkWhileOthersArrive`.
