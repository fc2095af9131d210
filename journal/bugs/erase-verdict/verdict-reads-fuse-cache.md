# The verdict compared a cache behind FUSE

**Found by:** a review of the project's records (a model).

**Symptom:** Through bindfs, a card whose bytes had changed was safe to erase.

**Cause:** "No device is known" counted as "there is no cache".

**Fix:** A FUSE driver without a device, a network share and ZFS deny the verdict after the comparison, unless the user
passes `--trust-cache`. The image of a loop device is evicted too.

**Cost:** A source on a share needs the option.

**Tests:** `tests/faults/client/test_verdict_bypasses_fuse_cache.py`.
