# The fast starts had been slowed, and one evicted a live node

**Found by:** a review of the project's records (a model).

**Symptom:** `one-section` and `section-storm` had got slower starts. Both need many machines, so the simulator's `fast-start` and
`fast-restart` now have the old schedules. In one run of `fast-start`, a live relayed node was evicted 159 times.

**Cause:** It had changed its relays, probably by [the new early search](bug-lost-relays-evict-live-node.md). Overloaded peers had not
dialled the new route when the old reservations expired, and reported it.

**Fix:** A repeated probe uses a route that awaits its dial. The early search is off while any peer is overloaded. The two were not measured apart.

**Open:** In `fast-start` the last join takes 851 s, and the mean core works for 710 s. The first run missed the 5 minutes of the other starts,
and the limit was set to 15. A second reader restored the 5 minutes, so the scenario is an expected failure.
It has no storm, and neither schedule has run again on real machines.

**Tests:** `larkspur-sim run fast-start` and `fast-restart` (seed 1, no eviction). `tests/scenarios/test_open_bugs.py` has the first. CI runs neither.
