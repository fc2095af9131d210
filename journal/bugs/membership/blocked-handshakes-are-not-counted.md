# A node whose firewall blocked TLS stayed listed for over 3 minutes

**Found by** a run of the slow fault tests: 184 s against 120.

**Cause.** The listener counted a handshake as blocked after 4 s, and a witness gives up after 5. The dialler's last packet of the TCP handshake carries the ClientHello, so the firewall dropped it, and the accept
followed a retransmission 1 s later. Each witness's connection then lasted 3.97 s. The test passed only when its upload happened to leave three longer ones.

**Wrong guess.** The machine's load, since an overloaded node waits 3 minutes. It failed 3 of 3 runs without an overload.

**Fix.** The threshold is 2 s.

**Tests.** `ListenerTest.CountsHandshakeAsBlocked*`, `test_tls_blocked_member_is_evicted[direct]`.
