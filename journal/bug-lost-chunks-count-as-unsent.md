# Chunks that are lost before a census count as unsent (open)

**Found by** a review of the project's records (a model).

**Symptom.** `at-risk` lists them as unsent, and `at_risk_share` stays 0.

**Cause.** Only a copy that the ledger has seen confirms a payment.

**Fix.** None yet. The ledger cannot tell alone: a catalog record is encrypted, and confirming all of a
payer's payments at its next record would count every cancelled upload as lost. The client has to report its
saved addresses, for example with its next payment and at the end of `put`.

**Tests.** `tests/faults/operators/test_lost_chunks_count_as_unsent.py`.
