# A command whose answer is lost reports a refusal, or no change

Found by two independent testers (models), payments and repair, and by a recorded history. `wallet transfer` said "refuses" and moved the money later; its retry said "Nothing was transferred now";
a payout debited the volunteers without an export; the audit log had one deposit twice as `ok`.

Each request was idempotent, but nothing told a command's own earlier attempt from another command. `LedgerClient` now appends a random id to each command. The ledger stores the response and the audit log's `ok`
in the change's transaction, and gives every later attempt that response. Each temporary failure of a change says that its outcome is unknown: marking only failures after the commit was rejected, since an earlier attempt or a ledger of 0.4.0 has no mark.
A payout stays unfinished until its command confirms the export, and blocks the next one. A repeated `replica force` succeeds.

Cost: format version 5; one row per command for a week, which also stays in the log.

Tests: `LostAnswerTest.*`, `AccessControlTest.RetryOfRecordedDeposit*`, `test_refused_transfer_moves_no_money`, `test_retried_transfer_is_reported_as_new`, `test_unexported_payout_is_reported`.
