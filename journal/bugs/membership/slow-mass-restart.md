# On saturated cores, restarted nodes were active too late (open)

**Found by:** a developer (a model), with the scenario `absent-holders` on 8 cores.

**Symptom:** Lookups 75 s after the restart omitted nodes that were not yet active, so `lookups.exact` failed.

| Code | Median and last activation | Dials in the recovery | Result of `lookups.exact` |
|---|---|---|---|
| c42e4b5 | 44 and 54 s | 46,000 | passed |
| about 26d9639 | 57 and 90 s | 53,000 | 14 of 252 wrong |
| about 501a735 | 54 and 76 s | 52,000 | 1 of 252 wrong |
| with the two changes below | 51 and 63 s | 47,000 | passed |
| about 2211ec6 | 50 and 66 s | not counted | passed |
| 1dede22, with a first version of [disputes](partition-reports-evict-healthy-peers.md) | not read | not counted | passed |

**Cause:** Not isolated. The cores are saturated throughout the recovery, and other load on the machine varied: in the two failed runs a dial of the initial start cost
12% more CPU time too. The majority check is not the cause, since the worst run preceded it.

**Fix:** Since 26d9639, a dial that waited up to 29 s for restarted relays kept its slot, of which an overloaded node has two. It now releases the slot while it waits.
Also, relays that refuse at once but for different reasons yield `kTimeout`, which doubled the interval of both dial pacers. A prompt timeout no longer does.
In a logged run, 103 dials ended in the first way and only 8 in the second, so the second was a wrong guess at the cause. Two passing runs do not show that the first was right.

**Tests:** `PacedTransportTest.PromptRefusalsByRelaysShedNothing`; scenario `absent-holders`. The release of the slot has no test of its own.
