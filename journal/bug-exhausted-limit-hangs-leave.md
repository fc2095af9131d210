# `leave` does not end while `monthly_traffic_limit` is exhausted (open)

**Found by** an independent tester (a model), transport.

**Symptom.** It still waited after 150 s, and blamed the connection. This is a regression of [going offline at the limit](bug-pings-exceed-monthly-limit.md).

**Cause.** The rate of 0 also stops the proofs, and only the reachability check reports it.

**Fix.** None was tried. `leave` should fail at once and name the limit.

**Test.** `tests/faults/membership/test_exhausted_limit_hangs_leave.py`.
