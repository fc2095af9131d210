# `PROPFIND` gave no status for an unknown property

**Found by** an independent tester (a model), connectors.

**Symptom.** A request for `quota-used-bytes` got all other properties, and no 404.

**Cause.** The server discarded the body.

**Fix.** The gateway parses `prop`, `propname`, `allprop` and `include`, and refuses a malformed or oversized
body. The server answers `Expect: 100-continue`, without which it would not get the body.

**Tests.** `tests/faults/connectors/test_propfind_reports_unknown_property.py`;
`test_webdav_gives_each_requested_property_a_status`.
