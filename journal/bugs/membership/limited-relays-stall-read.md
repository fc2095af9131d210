# A read through rate-limited relays was very slow beside a handoff

**Found by:** an independent tester (a model).

**Symptom:** With relays limited to 64 KiB/s, `get` had 2 of 4 MiB after 400 s from their leaving sole holder.

**Cause:** Only the send queue of one connection let reads and urgent repair take turns. A download limit gave credit in the order of
arrival, so a block waited behind whole chunks of repair on the holder's connection. And both limits took turns by connection, of which
repair has more.

**Fix:** The send queue and the rate limiters share one `PriorityQueue`, in which the two classes get half of the turns each. A connection
has a credit queue for each class.

**Cost:** On a limited node, many clients together now leave urgent repair half of the limit, and the reverse. A relay still receives a block
before it sends it, so a read with one block in flight gets a quarter of the limit.

**Tests:** `ListenerTest.DownloadLimitLetsClientPayloadPassQueuedRepair`, `ListenerTest.RateLimitsGiveClientsHalfBesideManyRepairConnections`
and `test_read_succeeds_through_limited_relays.py`.

**Wrong guesses:** That the limits already took turns, so that only the relay's two hops were the cause. Then, that the order of credit
was the only one: with that fixed, a block still took 3 to 11 s.
