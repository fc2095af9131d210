# Prepaid chunks make a balance negative after a restore

**Found by** a review of the project's records (a model).

**Symptom.** A stalled upload had prepaid 1,000 units when the books were restored. Its account was emptied, the upload continued,
and the balance ended at -1,000.

**Cause.** Until a prepaid chunk is sent, only its client has the proof. The restored balance is too high by that much.

**Open.** No code was tried. Each chunk is debited once, the books balance, and [the
reference](../../../docs/reference/accounting.md#invariants) allows a debt after a restore. From the proofs alone no fix is possible:
the nodes have none, and the client may be asleep. Every payment would have to be in the change log, where 16,384 batches displace
all deposits, and restored books would have to match each late proof with its batch.

**Tests.** `test_prepaid_chunks_leave_no_negative_balance_after_restore`. The log, and [a write-off](lost-log-leaves-negative-balance.md) where that is lost, have since fixed it.
