# One ZIP request for a crafted link froze the gateway

**Found by** an independent tester (a model), connectors.

**Symptom.** For 2^19 directories that share one index block of 1 MB, no request was answered for minutes, and
SIGTERM had no effect.

**Cause.** The totals bound the number of blocks that a traversal parses, but not their size. With the chunk
cached, the traversal also never suspended.

**Fix.** An index block or a record may have 2 KiB for each span, and a stripe block 256 bytes for each
member. Every read of a block yields to the loop, which also lets a signal stop `get`, `ls` and `verify`.

**Cost.** One turn of the loop for each block.

**Tests.** `tests/faults/connectors/test_gateway_responds_despite_padded_manifest.py`;
`HostileManifestTest.RefusesPaddedIndexAndRecord` and `TraversalOfCachedBlocksYieldsToTheLoop`.
