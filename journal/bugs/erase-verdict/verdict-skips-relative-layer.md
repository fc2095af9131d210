# The verdict skipped layers that it could not see

**Found by:** an independent tester (a model), client.

**Symptom:** SAFE TO ERASE came from a cache if the card was below an overlay with a relative `lowerdir`.

**Cause:** The search for caches took whatever it could not examine for a local drive: a relative layer, an absent one,
a path whose drive had been unmounted or covered, and a device without an entry in sysfs.

**Fix:** Each of these now denies the verdict. One layer must also have the examined file, with the same change time.
Btrfs, whose device id is anonymous, is followed through its mount's source.

**Cost:** A source on a container's root needs `--trust-cache`. A volume does not.

**Tests:** `tests/faults/client/test_verdict_covers_relative_layer.py`, `test_verdict_bypasses_layered_cache.py`. Btrfs has
no test.
