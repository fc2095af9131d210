# After a power loss, a node on a full disk did not start

**Found by** an independent tester (a model), storage.

**Symptom.** It exited with `disk_full`, with 17 intact chunks.

**Cause.** Recovery had to write the scanned records to the index. So did a lost index, a lost segment and a migration.

**Fix.** If the index cannot be written, the node builds one in memory. The next start brings the file up to date.

**Cost.** Such a start scans all segments, and needs about 70 bytes of memory for each chunk.

**Tests.** `FullIndexTest.IsRebuiltInMemory`; `tests/faults/storage/test_node_starts_after_power_loss_on_full_disk.py`.
