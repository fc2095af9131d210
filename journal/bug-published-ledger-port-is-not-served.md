# `publish --endpoint` with a new port stopped all uploads

**Found by** an independent tester (a model), operators.

**Symptom.** Clients adopted an endpoint on which nothing listened.

**Cause.** Nothing checked a published endpoint.

**Fix.** `publish` refuses unless the ledger answers at one of them. With `--connect` it only warns, since a
host may be unable to reach its own public name.

**Tests.** `tests/faults/operators/test_published_ledger_port_is_not_served.py`.
