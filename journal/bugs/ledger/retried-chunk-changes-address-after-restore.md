# `put` succeeded with a link to chunks that no node had

**Found by:** an independent tester (a model), history.

**Symptom:** After an outage and a ledger restore during `put`, 15 of the link's 51 chunks were on no node.

**Cause:** The manifest takes a chunk's first paid address. A chunk whose retry budget ended started again
without its proof, and the restored ledger accepted another variant.

**Fix:** The uploader keeps the proof of a failed chunk, and a repeated call delivers under it without asking
the ledger. The sink fails if a chunk is ever saved under another address than it has published.

**Tests:** `tests/faults/client/test_retried_chunk_keeps_address_after_restore.py`,
`PaymentTest.ARepeatedCallKeepsItsAddressWithoutAskingTheLedger`.
