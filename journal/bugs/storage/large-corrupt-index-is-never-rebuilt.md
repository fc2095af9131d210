# A large index with one wrong row took the node out for good

**Found by** an independent tester (a model), storage.

**Symptom.** With over 32,768 chunks, a running node never rebuilt its corrupt index, and a starting one exited each time.

**Cause.** The rebuild only opened the file again, which verifies 32,768 rows and 256 pages. Damage that a later step of the start found was fatal. All tests had smaller stores.

**Fix.** A rebuild deletes the index. A start does so after any step that fails with an error that damage can cause, and a running node after three failed reads of the table `garbage`.

**Other thresholds.** `StoreSizeTest.*` and `RepairBySize.*` now run on both sides of the sizes that their comments list. They found one more case: beyond 8,192 lost records,
[a preallocated file counted as restored](leave-accepts-preallocated-segment.md).

| Further threshold | Beyond it | Test |
|---|---|---|
| 32,768 unreadable chunks of a departure that lack other copies | `leave` refuses even with `--ignore-damaged`, and succeeds once they are readable | `QueueBySize.ADeparture*` |
| 16,384 entries of the hinted handoff | Anti-entropy completes the groups | `QueueBySize.Uploads*` |
| 32,768 queued needs | The dropped ones are queued again. Of unreadable copies, only 4,096 are, and the next read or the scrubber finds the others | `QueueBySize.UnreadableCopies*`, `NeedQueueTest.RefusesOnly*` |
| 63 MiB of `state/slots` | The omitted slots are listed again. A state file of over 64 MiB could be saved but not loaded, and is now refused | `LargeSlotTest.ListsTheSlotsThatExceed*`, `FileStateStoreTest.SavesOnly*` |
| 256 new chunks of a slot between two updates | The slot is listed | `LargeSlotTest.ListsASlotOnlyIf*` |
| 64 damaged headers of a segment | The segment counts as unreadable | `DamageReportTest.HasASegmentWithOver64*` |

**Tests.** Those; `test_large_corrupt_index_is_rebuilt.py`, `test_node_starts_with_large_corrupt_index.py`.
