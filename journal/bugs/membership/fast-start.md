# The fast starts had been slowed, and one evicted a live node

**Found by:** a review of the project's records (a model).

**Symptom:** `one-section` and `section-storm` had got slower starts. Both need many machines, so the simulator's `fast-start` and
`fast-restart` now have the old schedules. In one run of `fast-start`, a live relayed node was evicted 159 times.

**Cause:** It had changed its relays, probably by [the new early search](lost-relays-evict-live-node.md). Overloaded peers had not
dialled the new route when the old reservations expired, and reported it.

**Fix:** A repeated probe uses a route that awaits its dial. The early search is off while any peer is overloaded. The two were not measured apart.

**Second cause:** The last join took 851 s. A temporary counter by method showed 610,000 comparisons of stores for 220,000 ordered pairs of nodes. A joiner with an incomplete table
[took itself for a minority](minority-joiners-sign-receipts.md), and so asked all its peers again in each round of anti-entropy. It now does so only with a complete view.
In one run each, that cut the comparisons to 130,000 and the mean core's work from 637 to 507 s. All joins ended, where 61 had not after 930 s.

**Then:** The last join still took 543 s. The slow core that was traced is busy without a pause from the first minute on, and its nodes wait for their admissions.
Those cost two handshakes for each pair of nodes, which is by design. Pacing cannot help a saturated core; a cheaper admission was not tried. The first run missed the 5 minutes of the other starts,
and the limit was set to 15. A second reader restored the 5 minutes, so the scenario is an expected failure.
It has no storm, and neither schedule has run again on real machines.

**With [kept connections](../../decisions/kept-connections.md)** a pair costs one handshake. The median join takes 30 s and the last 451 s, with no eviction, and the mean core works for 418 s (seed 1).
The slow cores are still saturated, now by requests: at the peak about 2,700 a second against 320 handshakes. Gossip, pings and relaying each have a quarter to a third of them.
Batching gossip for 2 s near overload came after that run.

**With [direct announcements](../../decisions/membership-cost.md)** the last join takes 281 s.

**Tests:** `larkspur-sim run fast-start` and `fast-restart` (seed 1, no eviction). CI runs neither.
