# A repeated pin accepted a chunk whose write had failed

**Found by:** an independent tester (a model), review.

**Symptom:** After one write error, the second `pin` succeeded, and the clip did not play offline. By reading, a stalled cache
read also made a mount delete and rewrite an intact pinned chunk without a sync.

**Cause:** The check read the page cache, which keeps the pages of a failed write.

**Fix:** `pin_chunk` empties the caches with `CacheEvictor` before its check. A pinned file is replaced only if it does not read
as intact, and then atomically and durably.

**Cost:** `pin` reads each chunk from the drive once more.

**Tests:** `test_repeated_pin_repairs_failed_write.py`; `DiskCacheTest.WriteLeavesAnIntactPinnedFileInPlace`.
