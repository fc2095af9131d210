# Three starved nodes kept every stopped node in the tables

**Found by:** a [recorded history](../../measurements/review-ledger-and-upgrade.md), in which three paused nodes stayed for all 98 s.

**Cause:** One starved peer and one late answer make a node take the section for saturated. That exempted the stall of *any* peer for 3 minutes at its monitors,
and then for 3 more at each sibling. With 3 of 30 simulated routers paused for up to 12 s at a time, 4 to 12 tables still had a stopped node after 60 s.

| Fix | Effect, simulated |
|---|---|
| Saturation does not exempt a peer that was prompt, at a prober that is. Its report says so, and the siblings do not wait | The healthy nodes evict within 60 s in 19 of 20 seeds, mostly after 40 s |
| A report after the 3 minutes is conclusive too; the back-off ends in time for it; a pause of the prober no longer restarts the 3 minutes | With all 30 paused for up to 10 s at a time, most tables drop the node after 210 to 260 s. Before the last two changes, three of four monitors had not reported by 270 s |
| Nodes that have evicted a peer confirm a late report about it | A starved node that had missed all reports used to report alone, without end |

**Wrong first version:** only a *subject* could count as prompt, but the rings skip a suspect, so it had stopped being one by the time of its report.

**Limit:** An overloaded node that stops still gets the 3 minutes. The history itself was not repeated, so its cause is inferred.

**Tests:** `LateAnswerTest.StarvationOfThreePeers*` and `SiblingsDoNotRepeat*`.
