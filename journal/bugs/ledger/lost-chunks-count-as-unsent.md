# Chunks that were lost before a census counted as unsent

**Found by** a review of the project's records (a model).

**Symptom.** `at-risk` listed them as unsent, and `at_risk_share` stayed 0, even after SAFE TO ERASE.

**Cause.** Only a copy that the ledger had seen confirmed a payment.

**Fix.** The client reports each saved address with its next payment, and the rest before it exits. The ledger
confirms those that this account has paid. It cannot tell alone: a catalog record is encrypted, and confirming all of a
payer's payments at its next record would count every cancelled upload as lost.

The report has no receipts, which would cost three more signature checks per chunk. A payer who lies pays for a false alarm
under their own name, and no node fails an audit for a chunk that nobody has.

**Cost.** One added wire field, one more transaction per batch, and a round trip (3 s at most) at the end of a command
that saved a chunk. Not benchmarked. The census remains the only evidence for older clients, and for the last chunks of
a command that is interrupted or cannot reach the ledger (`HealthTest.UnreportedChunk*`).

**Tests.** `tests/faults/operators/test_lost_chunks_count_as_at_risk.py`,
`HealthTest.SavedChunkThatNoCensusHasSeenIsMissing`, `HealthTest.OnlyItsPayerCanReportChunkAsSaved`.

**Why the rest cannot count as lost.** If the client never reports and every disk with a copy is erased before the ledger asks, then the books and all
nodes are in the same state as after a `put` that was killed before it sent the chunk. Only the window can shrink: the census now keeps
running for 30 s after the last payment, where it could pause for 10 minutes before the chunk had arrived.

**Second fix.** Such a chunk no longer counts as unsent without evidence. That needs a majority of its group to have answered every census since the payment, never with fewer chunks; otherwise it is undetermined.
The evidence is in memory, so the chunks of a cancelled upload become undetermined after three days or a restart of the ledger. A node that gains and loses a chunk between two censuses leaves no trace.
