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

**Open:** Day 10 has a second replacement, and still fails: 8,040 s after a departure for a bound of 5,866, and 6,960 s after the replacement for 1,891. The run was stopped there.
Not examined: a band that activates without the chunks that it inherits would make a group incomplete again, which the meter counts from the last departure.
In `nights-replacement` with seed 1 and before the fix, a returning node needed 33 minutes to activate on day 3. That was not examined.

**Tests:** that scenario; `NeedQueueTest`.
