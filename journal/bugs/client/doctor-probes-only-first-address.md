# `doctor` said that the network was down while `put` and `get` worked

**Found by** an independent tester (a model), connectors.

**Symptom.** With names that have an IPv6 and an IPv4 address, of which one works: "every connection is
refused".

**Cause.** It called only the first address of a name, while the client tries all.

**Fix.** It calls all at once, and one answer suffices. That also holds for the diagnosis of a stalled
command.

**Tests.** `tests/faults/connectors/test_doctor_probes_all_addresses.py`.
