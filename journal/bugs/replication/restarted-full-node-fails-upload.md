# One full node of five failed uploads after its restart

**Found by:** an independent tester (a model), payments.

**Symptom:** From 30 s after the restart, `put` ended with `no_agreement`.

**Cause:** A node signed a refusal only for addresses at which it had caught up. A full node cannot fetch what
it lacks, so it answered with an unsigned `syncing` indefinitely, which leaves unequal prices undecided.

**Fix:** A refusal states nothing about the chunk, so it no longer requires that. Quotes and receipts still do,
and an isolated, leaving or unreachable node still signs nothing.

**Tests:** `tests/faults/payments/test_upload_succeeds_with_restarted_full_node.py`.
