# One peer could fake widespread overload

**Found by:** a review of the project's records (a model).

**Symptom:** 17 pings kept stopped nodes in their receiver's table for minutes.

**Cause:** `LocalHealth` counted messages, even those of nodes that it had not admitted.

**Fix:** It counts admitted peers, each once, and needs at least three.

**Tests:** `OverloadTest.FalseOverloadOfOnePeerDelaysNoEviction`.

That test still passes if messages are counted again, probably because the node must now also measure a delay itself.
`LocalHealthTest.WidespreadOverloadRequiresThreeDistinctPeers` then fails. The restriction to admitted peers was not
disabled.
