# A store through a mapping was not noticed

**Found by:** an independent tester (a model), client.

**Symptom:** `put` succeeded with an upload that differed from its file.

**Cause:** Linux updates the times only at the first store to a clean page.

**Fix:** The scan starts the write-back of each file, which makes its pages clean. On tmpfs, macOS and Windows that does
not help, and only the second read of `--verify` finds the change.

**Cost:** The scan starts to write back files that were just written.

**Tests:** `tests/faults/client/test_mapped_write_is_not_noticed.py`.
