# `publish --endpoint` with a new port stopped all uploads

**Found by** an independent tester (a model), operators.

**Symptom.** Clients adopted an endpoint on which nothing listened.

**Cause.** Nothing checked a published endpoint.

**Fix.** `publish` refuses unless the ledger answers at one of them. A host that cannot reach its own
public name passes `--force`. The first fix took `--connect` for that, but every move uses `--connect`, so a mistyped
endpoint was still published.

**Tests.** `tests/faults/operators/test_published_ledger_port_is_served.py`, `test_dead_endpoint_needs_force`.
