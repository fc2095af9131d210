# `slow-downlinks` has no reliable verdict (open)

**Found by:** a review of the project's records (a model).

**Symptom:** The repair ends close to the scenario's limit of 345 s, on either side. Two runs on 8 cores:

| Commit | The busiest slow node lacked | Its downlink needs | Repair | Checks |
|---|---|---|---|---|
| `c42e4b5` | 52 MiB | 291 s | 360 s | `P3.repair_120_s` fails for one chunk |
| `8064aa1` | 46 MiB | 257 s | 315 s | all pass |

Both keep the documented bound of 1.3 times plus 60 s. Both are invalid, because 5 to 6% of the packets were late in the shaper, nearly
all during the upload before the faults. A third run with four shaper threads had more late packets, and was stopped.

**Cause:** The seed does not fix the node ids, so the busiest node's share varies, while the limit is fixed. Of the 58 to 69 s beyond the bound,
about 10 are detection, 10 packet headers, and up to one interval the inventories. About 25 s are lost in the first two minutes, in which the
slow nodes' uplinks are full, because they still serve others.

**Fix:** None. Declining to serve before the first own transfer has ended was rejected on paper: the two or three chunks that a slow node
admits at once already fill its uplink for 30 to 50 s. [repair-on-slow-links.md](repair-on-slow-links.md) has the earlier attempts.

**Tests:** `tests/scenarios/test_open_bugs.py`.
