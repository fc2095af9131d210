# A nearly full network answered `no_agreement`

**Found by:** a review of the project's records (a model).

**Symptom:** By reading: if a few groups had room but no variant of a chunk reached one, `put` blamed the prices, and
did not wait for `--retry-for`.

**Cause:** The end of the variants had one code, whatever had used them up.

**Fix:** If most of the chunk's groups were full, the code is `network_full`. A full member of exactly five that signs
no refusal is [a silent one](../storage/silent-node-of-five-leaves-no-price.md).

**Tests:** `ChunkUploadTest.FailsWithNetworkFullIfMostGroupsAreFull`.
