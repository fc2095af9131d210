# A large ledger of 0.3.0 exceeds the size of a transaction

Found by a review of the project's records (a model). The first snapshot held every journal entry of earnings, one per node and epoch, in memory. Those now follow it in pages, in the same database transaction, and PostgreSQL's idle timeout is lifted for it.
Not measured at millions of entries.

Test: `CheckpointImportTest.EarningsFollowSnapshotInPagesAndAreReplayed`.
