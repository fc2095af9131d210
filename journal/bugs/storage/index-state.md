# Three cases in which the store guessed its own history

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A log of damaged records that could not be opened lost its entries at the next stop | They were only in memory, while the index forgot their rows | The transaction that deletes the rows stores the unwritten entries in the index | `DamageReportTest.HasAMissingSegmentAfterTheLogCouldNotBeOpened` |
| A crash in an empty store's first write made `leave` need `--ignore-damaged` | An index without segments was taken for a rebuild | The index records durably that it is built | `DamageReportTest.OmitsTheTornFirstWriteOfAnEmptyStore` |
| After `mv` and `cp` of the open segment, puts succeeded, so receipts were signed, for chunks that no read found | The check was the link count and the size, and the moved file kept both | After each sync, the path must still lead to the open file | `SegmentStoreTest.NeverAcknowledgesWriteToSegmentThatACopyHasReplaced` |

Keeping the rows until the log is written had been [rejected](full-disk-drops-damage-log.md), because it stops puts. The entries are still lost if the index is lost too before the log can be written.
