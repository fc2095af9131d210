# The verdict missed a cache below an overlay or a partition

**Found by:** an independent tester (a model), client.

**Symptom:** By reading the code: a source on an overlay of a share, or on a partition of a loop image, was compared
with cached bytes.

**Cause:** Only the topmost file system and an unpartitioned loop device were examined.

**Fix:** The search descends through overlay layers, partitions, mapped devices and the file system of each image.

**Tests:** `tests/faults/client/test_verdict_bypasses_layered_cache.py`. Mapped devices have no test.
