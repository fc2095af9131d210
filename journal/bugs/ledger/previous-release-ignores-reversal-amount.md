# A ledger of 0.2.0 ignored `reverse --amount`

**Found by** an independent tester (a model), operators.

**Symptom.** The new command reversed a deposit of another amount, if the running ledger was still of 0.2.0.

**Cause.** That release skips the unknown fields of the request.

**Fix.** With `--account` or `--amount`, the command first calls a method that 0.2.0 lacks, and refuses if the ledger lacks it.

**Cost.** One more request, which waits for the first census of a ledger that has just started.

**Tests.** `tests/faults/operators/test_previous_release_reverses_no_other_amount.py`.
