# Goodput falls when nodes fail and join during overload (open)

**Found by:** a review of the project's records (a model).

**Symptom:** `overload-churn` fails `P5.goodput`, whose limit is 80% of the peak, with 67% at `8064aa1`. The analysis below is of an invalid run with 61%. Every upload succeeds, and every other check passes.
`overload` without relayed nodes leaves 16 of 32 uploads running at its end, at a steady 67 Mbit/s where it needs 73.

**Cause:** Repair and uploads share the same full uplinks; nothing is sent twice or collapses. In `overload-churn`, six joiners, two
emptied stores and nine returning nodes fetch 0.75 of 1.0 GB of repair, which takes up to a fifth of all that the nodes send for
over a minute. It cannot wait, because those nodes must be active within 120 s. Also, the peak is the first 30 s, in which chunks count as
saved while most of their copies still queue: after the repair has ended, goodput is only 82% of it.

Without relayed nodes, the workload for 150 holders meets 100. It needs 88% of their nominal uplinks as payload from its first second. They
send 87% with all headers, since a third of the packets overflow the links' queues of seven.

**Fix:** None. The attempts were simulated, and none was kept. The worst 30 s of `larkspur-sim run overload-churn`, as a share of the peak:

| Attempt | Seed 1; 2 | Repair of seed 1 |
|---|---|---|
| None | 70%; 75% | 1.52 GB |
| A source with queued forwards gives background repair a twentieth of its uplink | 73%; 76% | 1.56 GB |
| The same for all repair that has another source | 72%; 79% | 1.57 GB |
| The first, whenever forwards use most of the uplink | 69% | 1.55 GB |
| That for all repair, with more admitted chunks and more delegation | 70% | 2.04 GB |
| A syncing node gets new uploads in place of the standby that it will displace | 74%; 79% | 1.17 GB |
| That and the third | 74%; 81% | 1.15 GB |

A slower catch-up costs more bytes, because a joiner also fetches an eighth copy of each upload that arrives meanwhile. Nearly half of the fetches
bypass any pacing: only one peer's list has named their chunk so far, so they count as endangered. Forwarding to syncing nodes gains four points, where real nodes
lack fifteen or more, and would entrust a standby's copy to a node that may never become active.

A second series, also simulated and not kept. The nodes send about 555 MiB in any 10 s, of which repair takes up to 145. Dialable nodes use 80% of
their uplinks, and relayed ones 65%.

| Attempt | Seed 1; 2 | Repair of seed 1 |
|---|---|---|
| None | 69%; 76% | 1.50 GB |
| A: forwards and hinted handoff both go to a syncing node in place of the standby that it will displace | 76% | 1.18 GB |
| A, and B: dialable nodes fetch from relayed sources | 77% | 1.16 GB |
| A and B, with 5 or 3 fetches at once | 77% or 73% | 1.16 or 1.13 GB |
| A, and an overdue forward is abandoned on a busy uplink too | 73% | 1.18 GB |
| A, and C: a queued copy for a dialable holder waits for a relayed delegate | 72% | 1.20 GB |
| A, B and C, and a congested coordinator admits one more chunk | 79%; 79% | 1.50 GB |
| The same with two more chunks | 77% | 1.92 GB |
| With one more chunk, and longer queues at relayed delegates | 75%; 79% | 1.48 GB |

A window has about 240 chunks, so a few points are noise, and further tuning could pass one seed by chance. What remains is the
joiners' own shares. Only delaying their activation, or saving uploads with fewer copies, would free those bytes.

Without relayed nodes, a forwarding window of 6 chunks instead of 3 ends the 32 uploads after 334 s instead of 338; the test allows 305.

With scheduling by credit, on cores that were 96% busy: `overload-churn` had 62%, and 67% simulated. `overload` without relayed nodes left 19 uploads running, so that its repair checks stayed undecided, and its worst 30 s had 79%.

**Tests:** `tests/scenarios/test_open_bugs.py`; `larkspur-sim run overload-churn` fails too.
