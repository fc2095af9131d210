# Silent connections from 32 or more subnets delay other handshakes (open)

**Found by:** a review of a related fix (a model).

**Symptom and cause:** Each subnet may keep four of the 128 handshake slots for 2 s, so the kernel's queue then drains at 64 connections a second.

**Fix:** None. Evicting sooner would fail the honest bursts of a mass restart, and evicting only silent connections is evaded with one byte.

**Tests:** `ListenerTest.SilentConnectionsOfManySubnetsDoNotDelayAnother` shows it.
