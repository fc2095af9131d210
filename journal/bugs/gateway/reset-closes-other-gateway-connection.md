# One client's reset closed another connection of the gateway

**Found by** an independent tester (a model), connectors.

**Symptom.** While players seek, 5% to 34% of 8,000 requests were closed without a complete response.

**Cause.** `wait_for_reset` took any completion of Asio's `wait_error` for a reset. By reading, Asio reuses
the state of a closed descriptor, and delivers its queued event to the next socket.

**Fix.** An event is only a hint, which `SO_ERROR` must confirm. `probe_port` had the same trust, so `doctor`
could take a silent port for an open one; it now polls the socket. The transport's connections and listener
repeat their non-blocking call, so a false event does no harm there.

**Tests.** `tests/faults/connectors/test_reset_closes_no_other_gateway_connection.py`;
`HttpServerTest.AnErrorEventWithoutAnErrorDoesNotCancelTheHandler`.
