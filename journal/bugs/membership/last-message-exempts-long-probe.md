# A stopped node's last message exempted a whole probe of 19 s

**Found by** `LateAnswerTest.*WhileDialsOfLivePeersTimeOut` on [other seeds](failures-on-other-seeds.md), 13 of 100.

**Cause.** Under overload, a message from the first second of a probe ended the check, and the report took a second probe.
**Wrong guess,** until now: saturation. None of five traced seeds had it.

**Fix.** Under overload, a message that is 19 s old exempts nothing.

**Still open.** 13 of 200 seeds still miss the 60 s. The reports come up to 40 s after the stop, and each hop of gossip and each sibling's own probe then waits out a pause of up to 6 s.
Shorter probes would evict more live nodes.
`StarvationOfThreePeers*` fails on 5 of 200. In the two traced seeds, three of the stopped node's four monitors were the starved nodes, so the second report waited for their grace period.

**Test.** `FailureDetectorTest.LastMessageOfAStoppedPeer*`.
