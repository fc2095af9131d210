# Short repairs miss the limit of 1.5 times the bandwidth bound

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

**First verdict:** The transfers have next to nothing left to gain, so it takes a detection that is 10 to 15 s faster. Shorter probe timeouts
would evict more healthy nodes on slow paths, which is the worse fault. Starting repair on two failure reports,
before the node's own probe, would gain up to 12 s, but would let two liars move copies.

**Attempt:** `kReportDelay` of 12 s instead of 19, so that a single timed-out probe reports a peer, gives 125 s in the third run. That still misses
121 s, and was not kept. A log of the missing replicas shows the first copies after 30 to 35 s, and then a constant rate of the slowest receivers until 15 s before the end.

**A defect of the scenario:** With later code, seed 1 takes all relays from a live node. The scenario then waited for 3,756 copies on that node's substitutes, which are never due, and computed
a bound of 106 s. It now lists the missing replicas with such nodes as members, which gives 81 s and 135 s again.

**With later code** it takes 150 s. Most evictions come after 30 to 45 s, and one section then repairs at a constant rate. After 120 s, 92 of 31,223 replicas are missing, and after 130 s three.
One of those reaches a relayed node 15 s later, although it has fast dialable sources; that cause is not isolated. Without this tail the run would still miss its limit.

## What a log of every fetch showed

The first verdict was wrong: the transfers had 10 to 30 s to gain. The bound is the downlinks of three DSL nodes, which learn what they lack after 36 to 40 s, so the limit leaves them almost no idle time.

- **The tail** was a fetch through a relay that had died. It began when one list had named the chunk, so its limit was that for an only source, 10 minutes, and it failed after 102 s.
  The limit now follows the chunk's present sources, and is at least a minute instead of two.
- **A slow start.** A node runs as many transfers as have finished within 20 s, which took 10 s to fill a downlink of 40 Mbit/s. It now extrapolates from the first ones.
  The full extrapolation ran five transfers on a link of 1.5 Mbit/s, so it uses half.
- **Fast sources idled** at 10 to 25% while the slow ones were at 95%. Their own fetches held the memory that they need for serving, mostly queued at slow sources.
- **Relayed nodes avoided each other** for 2 minutes, a rule from before hole punching.

Seed 1, one run each, sampled every 5 s. Unrelated changes alone gave 130 or 150 s, by whether a fetch met a dead relay.

| Wait for a direct source, s | Queue per source, s | Extrapolated start | Missing at 115 s; at 120 s | Repair, s |
|---|---|---|---|---|
| 120 | 6 | no | 347; 64 | 130 |
| 60 | 6 | full | 202; 11 | 125 |
| 60 | 3 | full | 180; 4 | 125 |
| 30 | 2 | no | 140; 6 | 125 |
| 30 | 2 | full | 130; 0 | 120 |
| 30 | 1 | full | 128; 0 | 120 |
| **30** | **2** | **half** | 140; 0 | **120** |
| 60, and a confirmed failure is probed for 4 s instead of 12 | 6 | no | 1; 0 | 120 |

The last row was not kept: it would evict live nodes on slow paths. **These values were chosen on this seed, and leave no margin**, so an unrelated change can fail it again.

| Not tuned on, s | Before | After |
|---|---|---|
| Seed 2, whose limit is 94 | **105** | **105** |
| `bandwidth-short` | 420, at `c42e4b5` | 420 |
| `slow-downlinks`, simulated | 248, earlier code | 250 |
| `year-five`, seed 9, with 2% of the bytes through relays | 95, earlier code | 75 |

**Open:** Seed 2 has a bound of 63 s, so its limit leaves 31 s, less than the detection takes. It is now the test of the known issue.

**Tests:** `larkspur-sim run bandwidth-short-mixed`; `Fetcher.LeavesAStalledSource*`, `Fetcher.RaisesItsConcurrency*`.
