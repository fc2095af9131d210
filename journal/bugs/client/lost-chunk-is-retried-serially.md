# A lost chunk was awaited again for each entry that needed it

**Found by:** an independent tester (a model), client.

**Symptom:** With one lost manifest chunk, `get` and `verify` took 42 s for each directory in it. `repair` of one stripe with 10 lost chunks took 409 s.

**Cause:** No error was cached, and the traversals that continue after an error are serial.

**Fix:** Those traversals enable an error cache in their `ChunkLoader`. Once it has reported a manifest chunk as missing, it repeats the
error at once and retries in the background, so a chunk that returns is used again. It never caches the error of a prefetch, and the gateway,
the mount and `cat` cache none. `repair` decodes a failed stripe again only after it has restored one of its members. It also fetches
the chunk that it rebuilds, since a stripe in which that chunk has returned may still supply the others.

**Cost:** An outage longer than the retry budget can fail more directories of one `get`, which its repetition restores. Distinct lost
stripes and manifest chunks still take one budget each, in each traversal.

**Tests:** `tests/faults/client/test_lost_chunk_is_retried_once_per_command.py`; `LostManifestTest`, `ChunkLoaderTest.ARepairAwaitsALostStripeOnce`,
`ReadTest.ProbesOfLostChunks*`.

**Attempts:** With the caches alone, the test's `repair` fell from 121 s only to 42 s. A probe that found no holder counted as progress, so
lost chunks extended each other's budgets fivefold. It no longer does.
