# Idle TCP connections blocked the listener

**Found by:** an independent tester (a model), review.

**Symptom:** With 1,500 silent connections from one address, every other handshake timed out.

**Cause:** At the handshake limit the kernel's queue drained at 64 connections a second, whoever filled it.

**Fix:** Once dials have waited for 2 s, each new connection replaces the oldest handshake of the subnet with
the most, if that has over four.

**Cost:** A subnet that dials more than 128 handshakes at once for over 2 s loses some. 32 or more subnets can
still slow the queue.

**Tests:** `test_idle_tcp_connections_block_no_listener.py` in `tests/faults`;
`ListenerTest.SilentConnectionsOfFewSubnetsDoNotBlockAnother`.

Marking the subnet of a handshake that reaches 2 s would not do: an attacker closes its own at 1.9 s.
