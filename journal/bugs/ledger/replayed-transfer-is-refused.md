# A repeated transfer was refused after a restore

**Found by** an independent tester (a model), operators.

**Symptom.** A transfer that was repeated in its order failed with `insufficient_funds`. Release 0.2.0 accepted it.

**Cause.** Restored books now debit all later payments by themselves, before the transfer is repeated.

**Fix.** While a restore is pending, the funds of a transfer include the payments since the backup.

**Cost.** The ledger cannot tell a new transfer from a repeated one, so until `reconcile` a new one can overdraw an
account by those payments.

**Tests.** `tests/faults/operators/test_replayed_transfer_is_accepted.py`.

**Later.** The [change log](../../decisions/ledger-change-log.md) has removed the cases that this fix left open.
