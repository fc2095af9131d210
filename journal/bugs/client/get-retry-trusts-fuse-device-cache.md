# A repeated `get` trusted a FUSE driver's cache

**Found by:** an independent tester (a model), client.

**Symptom:** After `io_error` on exfat-fuse or ntfs-3g, the same `get` succeeded with a corrupt file.

**Cause:** The driver answered from its device's page cache, which still had the unwritten bytes. It also reports the
error at the sync of whichever file comes first.

**Fix:** Syncs on FUSE run one at a time. The first failure ends the run, publishes nothing more, and removes all
partial files. A later run also evicts the device's cache if it may open the device. Eviction alone would not do,
because most users may not.

**Cost:** After a failed sync on FUSE, unfinished files are fetched from their start.

**Tests:** `tests/faults/client/test_get_retry_bypasses_fuse_device_cache.py`.
