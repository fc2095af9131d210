# A file that was uploaded again before `reconcile` cost more

**Found by** a review of the project's records (a model).

**Symptom.** The second upload chose other variants, got another link, and paid for a second manifest.

**Cause.** The restored books lacked the variant bindings.

**Fix.** They recover the bindings before they take a payment. The refund of a second variant remains for
proofs that an absent node brings later.

**Tests.** `tests/faults/operators/test_restore_charges_no_second_manifest.py`.
