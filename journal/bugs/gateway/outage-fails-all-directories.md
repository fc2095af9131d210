# A short outage failed all directories of a manifest chunk

**Found by:** an independent tester (a model), client.

**Symptom:** With 8 of 9 nodes down for 60 s, `get` reported 5,544 files as missing, and 0.2.0 only 1,048 (a regression).

**Cause:** After one retry budget, the [error cache](../client/lost-chunk-is-retried-serially.md) failed every directory of
that manifest chunk at once.

**Fix:** `get` caches the error only after the fourth failed attempt, which is about three minutes by default.

**Cost:** A lost manifest chunk takes up to four budgets. A longer outage still fails all directories of the chunk, which
a repeated `get` restores.

**Tests:** `ChunkLoaderTest.AnOutageFailsOneDirectoryOfARestorePerRetryDuration`,
`LostManifestTest.IsAwaitedUpToTheAttemptCount`. The run with nine nodes was not repeated.
