# The ledger signed with only an asynchronous standby

**Found by** a review of the project's records (a model).

**Symptom.** With a role outside `pg_read_all_stats`, `put` succeeded and a failover lost the payment.

**Cause.** That role reads the columns of `pg_stat_replication` as NULL, so the filter dropped the standby.

**Fix.** A row without a state counts as an asynchronous standby. A disconnected standby without a slot is
invisible to any role; the loss after its promotion is now noticed by the [checkpoint](../../decisions/ledger-checkpoints.md).

**Tests.** `tests/faults/operators/test_unprivileged_role_detects_async_standby.py`.
