# Proofs at different prices after a restore (not confirmed)

**Found by** a review of the project's records (a model).

**Symptom.** Suspected: a chunk that is paid again after a restore has two proofs, and receipts at the other price would never count.

**Cause.** None was found by reading. A node signs the price of the proof in the request even if it has the chunk (`ChunkAccess::receive_chunk`), and the books keep one row per address, so the payer is debited once.

**Fix.** None.

**Tests.** None; this was not run.
