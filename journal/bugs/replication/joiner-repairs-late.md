# A joiner's groups stayed incomplete for an hour

**Found by:** `nights-long --nodes 48`, on days 9 and 10.

**Symptom:** After a departure, repair took 64 minutes where the links needed 8.

**Cause:** A joiner is a member through its active bands while the others still sync. Its queue gave the member copies of both one priority, so a few urgent chunks waited among hundreds.

**Fix:** The copies for which a node is a member now come first.

Day 9 takes 20 minutes to reach. `nights-replacement --nodes 30 --seed 2` shows the same in two, and writing it first would have saved three wrong guesses. Its bound is 898 s:

| Attempt | Repair |
|---|---|
| That priority, decided by `Scope::kExpected` | 3,000 s. A joiner awaits its own syncing bands in that scope, so nothing changed |
| No catch-up transfer while an urgent chunk waits for its source | 3,000 s; removed |
| Reading a skipped refill's lists again after a failure, since the delay resembled `standby_refill_delay_s` | Part of both runs above. Its test passed without it; removed |
| The priority, decided by `Scope::kServing` | 1,020 s |

A log of each fetch found it: the link was always busy, and every chunk counted as urgent.

Day 9 now takes 7 minutes.

## Two joiners

Day 10 has a second replacement, and still failed: 8,040 s after a departure for a bound of 5,866, and 6,960 s after the replacement for 1,891.

**Cause:** So that a mass join copies each chunk once, a joiner counted the syncing bands of all other joiners as members, for as long as it had a syncing band itself. That is days.
Where the other joiner would displace it, it took its copy for a standby's, or for nobody's, although its own band was active and the other's was not.

**Fix:** A node with an active band awaits other joiners only for a minute after each activation, unless over 40% of the section are joining. Never awaiting them was rejected
by reasoning: each chunk of a mass join would pass through its intermediate groups.

Day 10 then took 4,380 s for a bound of 4,206, and all 14 days passed. That run also had the next fix.

I had suspected the meter. The cause came from reading which nodes `Scope::kExpected` counts, and a test of 14 nodes then showed it in 5 s.

## A restart waited for standby copies

In `nights-replacement` with seed 1, a returning node needed 33 minutes to activate on day 3. That run was not examined, but reading found a cause with this symptom.
A new band activates without its standby copies, and a resumed one waited for all of them, ahead of the member copies that it inherits. So a joiner that restarted soon after its
last activation was out of its groups until it had fetched up to two sevenths of its share. Both kinds of band now wait a minute for a standby copy.

**Tests:** `nights-replacement`; `NeedQueueTest`; `SlowJoiner.*`.
