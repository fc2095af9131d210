# `leave` did not end while `monthly_traffic_limit` was exhausted

**Found by** an independent tester (a model), transport.

**Symptom.** It still waited after 150 s, and blamed the connection. This was a regression of [going offline at the limit](../node/pings-exceed-monthly-limit.md).

**Cause.** The rate of 0 also stops the proofs, and only the reachability check reported it.

**Fix.** `leave` fails at its next progress report, within 10 s, and names the limit. The request to leave remains, and `--cancel` still works.
`status` gives the limit as the reason of the state, and the health checks no longer blame the connection or the ledger. `state_reason` in the JSON is unchanged.

**Tests.** `tests/faults/membership/test_leave_ends_at_exhausted_limit.py` (`slow`); `HealthTest.ExhaustedTrafficLimit*`.
