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

Without relayed nodes, a forwarding window of 6 chunks instead of 3 ends the 32 uploads after 334 s instead of 338; the test allows 305.

**Tests:** `tests/scenarios/test_open_bugs.py`; `larkspur-sim run overload-churn` fails too.
