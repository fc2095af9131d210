# Each skipped file took 2 KiB of memory

**Found by:** an independent tester (a model), limits.

**Symptom:** `put` took 573 MiB for 300,000 excluded files.

**Cause:** The report built a JSON object for each, also without `--json`, and copied them twice.

**Fix:** The report prints those lists one value at a time, and snapshots share their findings. That left 150 bytes and the path for each, which `--json` and a copy's record list.
So the list now keeps only the part of each path that differs from the previous one: about 10 bytes in all for numbered files.

**Cost:** `--json` lists the skipped paths in the order of the walk, not by size.

**Considered:** Long random names still take their length. Only a temporary file would bound those, and it could fail the scan on a full disk.

**Tests:** `tests/faults/client/test_skipped_entries_stay_within_memory_bound.py`, `test_skipped_entry_takes_32_bytes.py`; `OmissionListTest`.
