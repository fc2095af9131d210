# A member whose new connections stall in TLS stays in all tables

**Found by** an independent tester (a model), membership.

**Symptom.** A firewall passed the TCP handshakes of one member's new connections and dropped their data; open connections worked.
A direct member became relayed only after 220 to 251 s, and a relayed one was still listed after 391 s. `doctor` passed.

**Cause**, by reading. The failure detector takes a stalled dial plus any message for overload, without a time limit. Stalled self-checks are deferred for 3 minutes.

**Fix.** None was tried then. The test passes since [blocked handshakes are counted](blocked-handshakes-are-not-counted.md).

**Test.** `tests/faults/membership/test_tls_blocked_member_is_evicted.py`.
