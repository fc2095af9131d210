# One stalled Patroni process stopped all uploads

**Found by** an independent tester (a model), operators.

**Symptom.** A standby was promoted, but the ledger kept using the old primary.

**Cause.** libpq takes the first writable host, and a connection stayed in the pool after an unconfirmed
commit.

**Fix.** The ledger connects to all hosts at once and takes the primary with the highest timeline. A failed
commit empties the pool.

**Cost.** While a host is unreachable, each new connection takes 2 s.

**Tests.** `tests/faults/operators/test_payments_continue_when_patroni_stalls.py`.
