# Transfers from a slow holder behind NAT started over without end

**Found by:** an independent tester (a model), history.

**Symptom:** The only holder was relayed and sent 64 KiB/s. It sent 18 to 23 MiB for a file of 8, and `get` failed or never ended.

**Cause:** A relay forwards only whole payloads, so the caller saw no progress. It repeated the request through another relay
after 30 s, and cancelled it after 60.

**Fix:** Every 10 s the caller asks the target, through the same relay, whether the transfer is running. While the signed answer
says so, it neither hedges nor times out; the relay's idle timeout still ends a stalled transfer. That covers reads, uploads and
repair. A read in blocks keeps only as many requests running to a relayed node as finish within 3 s, and a `busy` for one of them
no longer cancels the others.

**Cost:** One new request, `GetDeliveryStatus`. A relay notices a stalled target after 30 s instead of 10 or 20.

**Tests:** `tests/faults/membership/test_slow_relayed_holder_is_readable.py`; `SlowRelayedSource` in
`src/replication/source_test.cpp`.

**Attempts:** The status request alone fixed only whole chunks. In blocks, four chunks made 64 requests, for each of which a relay
reserves 1 MiB. Waiting on `busy` sufficed at 64 KiB/s. At 16 KiB/s the queued blocks delayed the node's renewals until it lost
its relays, and a longer timeout alone did not help.
