# A return held back another payer's transfer

**Found by** an independent tester (a model), operators' tools.

**Symptom.** Two payers sent one amount with the end-to-end id `2027-01`. The first transfer was returned and credited; the second was held back.

**Cause.** A return took the latest credit with its id, whatever account it named. Likewise, another payer's credit could use up the debit of a refund, whose bounce was then credited.

**Fix.** Only the id and the account together identify a transfer. With the id alone, a debit holds back all credits that have it, and still those of its own account; a credit is held back, and uses up no debit.

**Cost.** More rows with shared ids need `--new-rows`.

**Tests.** `test_shared_end_to_end_id_hides_no_return.py`, `StatementImportTest.SharedEndToEndIdHidesNoReturn`.

**Second fix.** The next tester (a model) found two gaps. A bounce whose debit named no account used up another refund, whose own bounce was then credited: a regression. An id now comes before the account alone.
And an exact amount of another payer hid a return with a fee; an id alone now holds back its whole range. Tests: `test_bounce_uses_up_only_its_own_refund.py`, `test_shared_id_hides_no_return_with_fee.py`.
