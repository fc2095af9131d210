# A node on a congested link evicted healthy peers

**Found by** `BusyNodeTest.NodesOnCongestedLinks*` on [other seeds](failures-on-other-seeds.md), 2 of 100.

**Cause.** The node took its load for normal, because failed dials are no late ones, and a port check that succeeded counted as a completed handshake.
Without load, a peer's messages do not excuse a missing answer. So it reported and evicted peers that it had heard seconds before.

**Wrong guess:** that the peer's dispute came too late.

**Fix.** If no peer has answered a probe within 4 s for 19 s, the cause is at this end: messages excuse missing answers, and an unconfirmed stall has the grace period.

**Cost.** A node with a round trip of over 4 s to all peers reports a stopped one only after 3 minutes.

**Tests.** That one, which passed 400 seeds, in `test_membership_holds_on_other_seeds`; `FailureDetectorTest.MessageExemptsAMissingAnswerOnASlowLink`.
