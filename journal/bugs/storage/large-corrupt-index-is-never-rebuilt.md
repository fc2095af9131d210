# A large index with one wrong row took the node out for good

**Found by** an independent tester (a model), storage.

**Symptom.** With over 32,768 chunks, a running node never rebuilt its corrupt index, and a starting one exited each time.

**Cause.** The rebuild only opened the file again, which verifies 32,768 rows and 256 pages. Damage that a later step of the start found was fatal. All tests had smaller stores.

**Fix.** A rebuild deletes the index. A start does so after any step that fails with an error that damage can cause, and a running node after three failed reads of the table `garbage`.

**Other thresholds.** `StoreSizeTest.*` and `RepairBySize.*` now run on both sides of the sizes that their comments list. They found one more case: beyond 8,192 lost records,
[a preallocated file counted as restored](leave-accepts-preallocated-segment.md). Without a test on its far side are the 32,768 unreadable chunks of a departure, the 16,384 entries of the
hinted handoff, the 32,768 queued needs, and the 63 MiB of `state/slots`.

**Tests.** Those; `test_large_corrupt_index_is_rebuilt.py`, `test_node_starts_with_large_corrupt_index.py`.
