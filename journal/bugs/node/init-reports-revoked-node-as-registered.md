# `init` reported a revoked node as registered

**Found by:** an independent tester (a model), operators.

**Symptom:** With a new token it succeeded, with the revoked id.

**Cause:** A certificate skipped the registration, and `GetEarnings` did not report a revocation.

**Fix:** It does now: `init` and `doctor` fail, and say how to get a new identity. `init` also says when it
did not use the invitation, and when the certificate allows fewer positions than the setting.

**Cost:** One added wire field. `init` cannot tell while the ledger is down.

**Tests:** `test_init_does_not_report_revoked_node_as_registered.py` in `tests/faults`;
`HealthTest.ANodeThatCannotEarnFailsUnlessItIsCatchingUp`.
