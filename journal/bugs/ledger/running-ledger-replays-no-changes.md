# A running ledger replayed no changes after a failover

**Found by** an independent tester (a model), operators.

**Symptom.** A lagging copy replaced the database. A lost deposit stayed lost, and a frozen account paid, until the next change of the books.

**Cause.** The process remembered that a witness had all changes, and took that to mean that the books had all of the witness.

**Fix.** Each exchange looks the witness's cursor up in the books. The periodic checkpoint also checks for a rollback first, which it could have hidden.

**Cost.** One more read transaction for each witness and round. Not benchmarked.

**Tests.** `CatchUpTest.RunningLedgerReplaysLostDepositReversalAndTransfer`; `tests/faults/operators/test_running_ledger_replays_changes.py`.
