# Each skipped file took 2 KiB of memory

**Found by:** an independent tester (a model), limits.

**Symptom:** `put` took 573 MiB for 300,000 excluded files.

**Cause:** The report built a JSON object for each, also without `--json`, and copied them twice.

**Fix:** The report prints those lists one value at a time, and snapshots share their findings. Each skipped path is still kept,
because `--json` and a copy's record list it.

**Tests:** `tests/faults/client/test_skipped_entries_stay_within_memory_bound.py`.
