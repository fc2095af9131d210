# A node whose downloads worked again became active without some chunks

**Found by:** a developer (a model), when a change of timing made an existing test fail.

**Symptom:** In 2 of 15 simulated runs it was a member for 20 to 30 s without one or two of its chunks.

**Cause:** The catch-up that had run while all downloads failed went on, without the chunks that it had given up.

**Fix:** The catch-up starts again when the node can fetch again.

**Tests:** `BlockedFetches.MakeAMemberLeaveItsRanksToOtherNodes`.
