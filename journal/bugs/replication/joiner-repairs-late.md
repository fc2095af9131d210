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

**Open:** With seed 1 and before the fix, a returning node needed 33 minutes to activate on day 3. That was not examined.

**Tests:** that scenario; `NeedQueueTest`.
