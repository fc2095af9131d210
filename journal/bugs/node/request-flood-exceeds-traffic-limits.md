# A flood of requests exceeded the traffic limits

**Found by:** a review of the project's records (a model).

**Symptom:** Anyone could make a node send response bodies at its link's rate, past `upload_limit` and
`monthly_traffic_limit`.

**Cause:** Only payloads wait for the rate limiters, because a delayed ping evicts a healthy node.

**Fix:** While a limiter is over a second in debt, each subnet has 1 MiB and then 4 KiB/s for its handshakes
and bodies. Beyond that its requests get `busy`, and its new or flooding connections close.

**Cost:** A peer that reads long lists from a limited node retries. Pings still exceed an exhausted monthly
limit, each flooding subnet adds 4 KiB/s, and no program can stop the packets that others send to it.

**Tests:** `ListenerTest.RequestFloodStaysWithinTheUploadLimit`.

**Mutation check:** The test fails if `RequestThrottle` admits everything.
