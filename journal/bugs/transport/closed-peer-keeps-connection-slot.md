# Requests of clients that had left kept the gateway's slots

**Found by** an independent tester (a model), connectors.

**Symptom.** A lead from reading. Requests that waited for the network kept their connection and archive slots
after an ordinary `close()`.

**Cause.** Only a reset ended a handler, because a client may close its sending side and still read.

**Fix.** Such a connection counts as stalled since its last byte, so a new one can replace it. It ends after
60 s without a byte.

**Cost.** A client that closes its sending side cannot wait longer than that for a rebuild.

**Tests.** `HttpServerTest.ANewConnectionReplacesOneThatItsPeerHasClosed` and
`ASilentHandlerEndsAfterItsPeerHasClosed`.
