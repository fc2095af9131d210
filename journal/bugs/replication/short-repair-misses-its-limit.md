# Short repairs miss the limit of 1.5 times the bandwidth bound (open)

**Found by:** a review of the project's records (a model).

**Symptom:** The `bandwidth` simulations had lost their limit of 1.5 times the bound after they failed it. It is back, next to the
documented 1.3 times plus 60 s, which all four runs keep. Seed 1 at `c42e4b5`:

| Scenario | Relayed nodes | Bound | Limit | Repair |
|---|---|---|---|---|
| `bandwidth-short` | on | 319 s | 478 s | 420 s |
| `bandwidth-short` | off | 96 s | 143 s | **150 s** |
| `bandwidth-short-mixed` | on | 81 s | 121 s | **135 s** |
| `bandwidth-short-mixed` | off | 74 s | 111 s | **120 s** |

**Cause:** The time includes the detection of the failures. In the third run the median eviction comes after 40 s, and a tenth after
over 50 s. In the three that fail, half of the bound is 37 to 48 s, so detection alone takes about all that the limit allows beyond
the bound. The chunks with the fewest copies get their first new one after 45 to 50 s, and from then the repair takes 1.0 to 1.1 times the bound.

**Fix:** None. The transfers have next to nothing left to gain, so it takes a detection that is 10 to 15 s faster. Shorter probe timeouts
would evict more healthy nodes on slow paths, which is the worse fault. Starting repair on two failure reports,
before the node's own probe, would gain up to 12 s, but would let two liars move copies.

**Attempt:** `kReportDelay` of 12 s instead of 19, so that a single timed-out probe reports a peer, gives 125 s in the third run. That still misses
121 s, and was not kept. A log of the missing replicas shows the first copies after 30 to 35 s, and then a constant rate of the slowest receivers until 15 s before the end.

**A defect of the scenario:** With later code, seed 1 takes all relays from a live node. The scenario then waited for 3,756 copies on that node's substitutes, which are never due, and computed
a bound of 106 s. It now lists the missing replicas with such nodes as members, which gives 81 s and 135 s again.

**With later code** it takes 150 s. Most evictions come after 30 to 45 s, and one section then repairs at a constant rate. After 120 s, 92 of 31,223 replicas are missing, and after 130 s three.
One of those reaches a relayed node 15 s later, although it has fast dialable sources; that cause is not isolated. Without this tail the run would still miss its limit.

**Tests:** `larkspur-sim run bandwidth-short-mixed` fails.
