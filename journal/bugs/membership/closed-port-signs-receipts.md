# A node signed receipts 40 s after its port had closed (within the bound)

**Found by:** an independent tester (a model), on the test bed.

**Symptom:** Six chunks reached three receipts only with such a signer.

**Cause:** A node learns of a closed port only from failed dials. The documented bound for that is 60 s, after which it
is reached through relays, or hands its chunks off.

**Fix:** None.

**Tests:** `RelayedNodeTest.ClosedPortIsInNoTableAfterOneMinute` checks the bound.
