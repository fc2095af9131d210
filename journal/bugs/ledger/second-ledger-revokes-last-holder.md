# A second ledger process revoked the last holder

**Found by** an independent tester (a model), operators.

**Symptom.** All 5 holders were revoked without `--force`.

**Cause.** The check used the process's list of revocations, which is up to 5 s old.

**Fix.** It loads them first, and the revocation commits only if their number is unchanged.

**Tests.** `tests/faults/operators/test_second_ledger_keeps_last_holder.py`.
