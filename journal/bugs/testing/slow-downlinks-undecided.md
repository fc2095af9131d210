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
admits at once already fill its uplink for 30 to 50 s. [repair-on-slow-links.md](../../decisions/repair-on-slow-links.md) has the earlier attempts.

**Breakdown of two later runs,** for a slow node with a large backlog, from the shaper's and the node's counters. 1 MiB takes 5.6 s:

| | Passed, 315 s | Failed, 360 s |
|---|---|---|
| Stored chunks (43 and 49 MiB) | 240 s | 274 s |
| Idle downlink in the first 10 s (detection) | 3 s | 5 s |
| Idle downlink while the uplink is full (the next 155 and 125 s) | 31 s | 43 s |
| Received by the node but not stored: messages and any aborted transfers | 18 s | 17 s |
| On the link but not counted by the node, such as packet headers | 14 s | 14 s |
| Duplicate chunks | 0 s | 0 s |
| Idle later, mostly in the last inventory interval | 9 s | 7 s |

The counters do not separate standby copies. Once the uplink has drained, the downlink is 99% used, so the product's largest share is that a slow node serves others.
In the failed run it had counted 6 MiB as sent 5 s after the kills, when 0.1 MiB had passed its link. It had served 9 MiB, or 150 s of its uplink,
by the time its first fetch ended, before which `check_spare_link` cannot decline. So the payload pool's limit does not bound the bytes in socket buffers. Probably the
congestion windows date from the fast link, which the scenario replaces 10 s before the kills. Untried: holding a repair read's permit until the peer has acknowledged
the payload. That changes the transport, and needs the test bed.

**A later valid run passed:** 330 s for a bound of 263, against the simulator's 248 for 240. That is 33% more, or 22% per bound. Again a slow node counted 7 MiB as sent within 20 s, and lost 41 s of its downlink in the first 80.

**The permit is now held until the acknowledgement.** Four runs of that lacked CPU time, so their uploads outlasted the faults; two failed, and two were stopped.
In a fifth, the four busiest slow nodes received 21.3 MiB in the first 160 s instead of 19.9, which gains 8 s, and sent 9 MiB instead of 14. By their counters they finished within 320 s.
A node that lacks 52 MiB would still miss the limit.

`bandwidth-short-mixed` has [another cause](../replication/short-repair-misses-its-limit.md): it sends exactly the missing bytes, and the most endangered chunks get their first copy after 50 s.

**Tests:** `tests/scenarios/test_open_bugs.py`.
