# The old copy of a moved ledger spent a balance again

**Found by** a review of the project's records (a model).

**Symptom.** 400 units were deposited and 800 spent, and the real ledger lacked an upload.

**Cause.** Both copies sign with one key, and neither learned of the other.

**Fix.** Every account request first compares the books with the [checkpoint](../../decisions/ledger-checkpoints.md) of the
witnesses, so each copy catches up on the other before it answers, logs an error and freezes its payouts.

**Cost.** While clients use both copies, each keeps scanning the nodes, which delays uploads.

**Tests.** `CatchUpTest.SecondRunningCopyDoesNotAnswerFromItsOwnBooks`,
`tests/faults/operators/test_moved_ledger_old_copy_takes_no_payment.py`.
