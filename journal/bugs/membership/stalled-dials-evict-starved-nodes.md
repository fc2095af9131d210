# Nodes that never heard a starved peer had it evicted

**Found by** `BusyNodeTest.*OverloadedSeveralTimes*`, and traced by a model with a log of each failed probe.

**Symptom.** On 20 seeds, 120 simulated nodes evicted live ones 3 to 357 times.

| Cause | Fix | Sum; median |
|---|---|---|
| | none | 2,388; 117 |
| A starved node pings only its monitors. Any other node whose dials of it had stalled for 3 minutes sent a conclusive report, which ended the grace period in the whole section | Such a node waits 6 minutes | 434; 6 |
| Saturation lapsed on healthy cores after a minute without a late answer, although starved peers send none. The silence so far then counted at the normal level | Starvation during a measured overload counts for its whole 3 minutes, and the load is then never normal | 188; 0 |

**Wrong guess,** in [the earlier entry](failures-on-other-seeds.md#after-the-bug-round): that the evictions after 3 minutes were the price of the bound for stopped nodes. Their monitors still heard those peers.

**Not kept,** since the differences were noise: eviction under saturation only after a conclusive report, a restart of the check when the load falls, and no report by a hedged probe of a node that is no monitor.

**Cost.** A stopped node whose monitors and relays have all failed too stays for 6 minutes of saturation instead of 3. The tables had 192 entries of dead nodes at the end, against 184.

**Still open.** 8 of the 20 seeds still evict a live node, 4 of them over 20 times. Most of that is in the first minute of the load: the peer is silent for 35 s, and its monitors have seen no starvation yet.
Waiting longer there would break the bound of 60 s for stopped nodes.

**Tests.** `LateAnswerTest.StalledDialsOfOtherSiblings*` (fails on 20 of 20 seeds without the fix), `LocalHealthTest.SaturationOutlasts*`.
