# A watch missed a clip that differed only outside its samples

**Found by:** a review of the project's records (a model).

**Symptom:** With equal name, size, times and volume id, a second card's clip counted as saved if three blocks of 4 KiB were
equal.

**Cause:** Nothing read the other bytes of a known version.

**Fix:** A file whose change time is a multiple of 10 ms is compared in full with its job's link each time it appears or changes
its file id. A finer time comes from a running clock, which another card does not repeat.

**Cost:** such files are read again at each mount and at each start of the daemon. A first version also reread them right after
their upload, which kept a saved card busy. The file system's type would be a stricter criterion, but would reread every ZFS and NFS volume.

**Tests:** `test_watch_saves_clip_that_differs_outside_its_samples.py`.
