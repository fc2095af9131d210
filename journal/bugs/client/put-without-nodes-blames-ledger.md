# With all nodes down, `put` blamed the ledger

**Found by** a developer (a model), in a membership test.

**Symptom.** `put` ended with `ledger_unavailable`, although the ledger ran.

**Cause.** A ledger that reaches no witness refuses payments, and after a restart also catalogs.

**Fix.** If the ledger has answered during the command and no node does now, `put` ends with `network_unreachable`.

**Cost.** One more lookup before such a failure is reported.

**Failed attempt.** Only the command made that distinction, so the library's result depended on whether a payment or a transfer failed first.

**Tests.** `UploadTest.AnOutageEndsTransfersWithinTheirRetryBudgets`; `tests/faults/operators/test_put_without_nodes_names_their_outage.py`.
