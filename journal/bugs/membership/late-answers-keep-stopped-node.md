# While all answers were late, a stopped node stayed in tables for minutes

**Found by:** a developer (a model), as the limit of [an earlier fix](starved-then-stopped-node-stays.md).

**Symptom:** Among 30 simulated routers that are each paused for up to 1 s at a time, a stopped node stayed for 96 to over 400 s. The documents said 4 minutes.

**Cause:** Overload of most peers and one answer that was 1.5 s late excused 3 minutes of silence: first at the monitors, then at each sibling.

**Fix:** Silence is excused only if, within 3 minutes, a dial of a live, dialable peer has taken two thirds of the probe's timeout. Otherwise overload only
forbids an eviction without two reports, which a live peer [disputes](partition-reports-evict-healthy-peers.md), and overloaded nodes keep pinging their monitors.

**Failed attempts:** Never excusing silence, and relying on disputes alone, evicted live nodes up to 150 times in a simulated section on a saturated core, where the new records
spread too slowly. Counting any slow dial let the stopped node, or a peer that it relays for, supply the excuse.

**Open:** While dials of live peers are that slow, a stopped node still stays for minutes. No probe can then tell it from a live one.

**Cost:** Four more pings per overloaded node in 12 s; in `fast-start` the cores work 1% longer.

**Tests:** `LateAnswerTest.StoppedPeersAreOutWithinOneMinute`; `LateAnswerTest.*WhileDialsOfLivePeersTimeOut` is an expected failure.
