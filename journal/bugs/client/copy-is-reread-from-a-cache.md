# A copy was verified from a cache that its drive's failed write had left

**Found by:** an independent tester (a model), review and drives.

**Symptom:** On ntfs-3g and exfat-fuse, the second attempt of a copy, or the run after a write error, verified a clip that was
wrong after the next mount.

**Cause:** The device's cache was emptied once for all attempts, and not at all above a layer that cannot be emptied. Staged files
were kept after a failed sync.

**Fix:** Each attempt empties the caches anew. `CacheEvictor`, which the verdict, the copies and the cache share, empties the FUSE
driver's device in every case. A failed write or sync discards the staging directory, a rewrite is announced with a warning, and
existing files are synced where there is no `syncfs`.

**Cost:** After a write error the copy starts again.

**Tests:** `tests/faults/client/test_rewritten_copy_is_reread_from_drive.py`,
`tests/faults/client/test_failed_write_denies_copy_above_opaque_layer.py`.
