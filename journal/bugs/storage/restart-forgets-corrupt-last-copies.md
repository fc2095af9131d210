# After a restart, `leave` approved deleting last copies with corrupt headers

**Found by:** an independent tester (a model), storage.

**Symptom:** `leave` refused and advised a restart. After it, with the fault still present, `leave` succeeded.

**Cause:** The corrupt addresses were only in memory, and a scan finds only those with an intact header.

**Fix:** The store appends them to `chunks/corrupt-addresses` before it unlists them, and reads that file at its start.

**Cost:** A new file with 32 bytes for each corrupt chunk. Records that the start itself unlists, and those of a deleted segment, are not counted.

**Tests:** `RestoreTest.ChunksWithCorruptHeadersAreReported`, `test_restart_keeps_corrupt_last_copies.py`.
