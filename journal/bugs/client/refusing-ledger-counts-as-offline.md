# `put` called the computer offline while the ledger answered

**Found by:** `make mutations`, whose scenario `outage` failed `P5.endings` on the intact build.

**Symptom:** With all nodes cut off, `put` said that neither the ledger nor any node answers, and waited 12 hours instead of 5 minutes.

**Cause:** The probe counted only a successful `GetBeacon`. Since the log, a ledger that lacks its replicas, which are nodes, refuses that request.
The fault tests missed it, because their replicas are separate processes that outlive the nodes.

**Fix:** An authenticated refusal counts as an answer.

**Tests:** `tests/faults/client/test_refusing_ledger_is_not_reported_as_offline.py`, which fails without the fix.
