# `doctor` blamed a proxy that it did not use

**Found by** an independent tester (a model), connectors.

**Symptom.** With `NO_PROXY` for all hosts and no route, it said that the proxy accepts no connection.

**Cause.** It tested whether a proxy is set.

**Fix.** Each probe records whether it went through the proxy. The cause and the line `connection` follow from
that.

**Tests.** `tests/faults/connectors/test_doctor_ignores_bypassed_proxy.py`.
