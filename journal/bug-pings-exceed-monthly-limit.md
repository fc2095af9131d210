# Pings exceed an exhausted `monthly_traffic_limit` (open)

**Found by:** a review of a related fix (a model).

**Symptom and cause:** Control messages never wait for a rate limit. The pacing keeps a quarter of the limit in reserve, so this takes a limit that was lowered, or a flood.

**Fix:** None. A node that stops answering is evicted, and its last copies cannot be read until the month ends.

**Tests:** `ListenerTest.PingsOfManySubnetsStayWithinTheUploadLimit` shows it in the transport.
