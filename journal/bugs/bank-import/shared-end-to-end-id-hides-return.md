# A return held back another payer's transfer

**Found by** an independent tester (a model), operators' tools.

**Symptom.** Two payers sent one amount with the end-to-end id `2027-01`. The first transfer was returned and credited; the second was held back.

**Cause.** A return took the latest credit with its id, whatever account it named. Likewise, another payer's credit could use up the debit of a refund, whose bounce was then credited.

**Fix.** Only the id and the account together identify a transfer. With the id alone, a debit holds back all credits that have it, and still those of its own account; a credit is held back, and uses up no debit.

**Cost.** More rows with shared ids need `--new-rows`.

**Tests.** `test_shared_end_to_end_id_hides_no_return.py`, `StatementImportTest.SharedEndToEndIdHidesNoReturn`.
