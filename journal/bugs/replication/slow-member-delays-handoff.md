# One slow member delayed `leave` for minutes

**Found by:** an independent tester (a model), nodes.

**Symptom:** With one of six other nodes at `download_limit = "64K"`, `leave` of 44 chunks was unfinished after 420 s. 0.2.0 took 30 s.

**Cause:** Each round of the departure awaited every push, so the standby that could replace the slow member was not asked.
Why 0.2.0 did not wait was not traced.

**Fix:** A round ends when only slow pushes remain: those that have lasted 10 s, and four times the last push to most targets.
A last round waits for all targets, in case a slow one is needed.

**Wrong guess:** Judging a target after each push. A single push can last minutes, since it shares the downlink with the target's own repair.

**Cost:** Up to two cancelled transfers per slow target and batch.

**Tests:** `test_slow_member_delays_no_handoff.py`; `Source.LeavesWithoutWaitingForASlowMember`, `Source.LeavesAlthoughItNeedsASlowMember`.
With 44 chunks the first of those two passed without the fix. With 200 it takes 620 s without it, and 33 s with it; the second takes 1,727 s either way.
