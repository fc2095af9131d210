# Separate outages used up the attempts for a manifest chunk

**Found by:** an independent tester (a model), client, by reading.

**Symptom:** After several separate outages, a read of an available manifest chunk failed with a cached error.

**Cause:** `ChunkLoader` never reset `failed_attempt_counts_`.

**Fix:** A successful load resets the chunk's count.

**Tests:** `LostManifestTest.ASuccessResetsTheAttemptCount`.
