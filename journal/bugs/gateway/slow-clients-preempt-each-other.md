# Slow clients could keep preempting each other

**Found by:** a review of the project's records (a model).

**Symptom:** By reading; 2 of 6 uploads failed in one run at limits of 64 KiB/s, which was not repeated.

**Cause:** A full coordinator preempted whichever slow payload checked first, also the one nearest its end.

**Fix:** The oldest slow payloads, up to half of the used memory, are never preempted.

**Tests:** `PayloadPoolTest.PreemptionSparesTheOldestSlowPayloads`.

The test fails without the fix: the oldest payload is preempted.
