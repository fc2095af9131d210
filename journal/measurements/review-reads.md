# Review of the read path

An independent tester (a model) ran real processes on one heavily loaded machine, and compared all bytes. No read returned wrong bytes, reported a false loss or hung.

| Tried | Result |
|---|---|
| `get`, `cat`, a range, the gateway, the mount and S3 at once, with one usable holder of seven. The others send wrong bytes, are busy, paused or corrupt, or are a mix with trickling and silent ones | all correct within 41 s, where the holder's upload limit allows 16 s |
| The paused and the corrupt case with nodes of the previous release | all correct within 52 s |
| A gateway whose seven listed nodes are all dead, paused or silent, after 16 others have joined | 24 MiB in 2 s if they are dead, and in 11 s if paused |
| `verify` (also with `--sample` and `--source`), `repair` and `queue check` for a pinned card whose chunks no node has | all fail with `unavailable`, while `get` reads the pins. `put --verify` succeeds, and a home without a cache can then read the card |
| Cache files that are overwritten, swapped, truncated, huge, a directory, a FIFO or removed during a `cat`; a cache drive that hangs | correct bytes; the hung drive costs 3 s |
| `dishonest_test` | 16 of 16 pass |

## Why `slow-holders` timed out

A node derives its position count from its `upload_limit`. The scenario's restart therefore reduced every node from 16 positions to one, and changed the holders of most chunks.
These two runs of 200 MiB differ only in that. Neither was dilated or on quiet cores, and the second was invalid with 1.01% late packets.

| Positions | Rate of `get` | Observations |
|---|---|---|
| From 16 to one | 5.5 Mbit/s until its timeout after 70 s | the nodes sent 61 of their 63 Mbit/s, nearly all for repair. Over 1,700 requests were answered with "not stored" |
| 16 throughout | 35.5 Mbit/s (56%), and about 41 in the middle | the dialable nodes can send about 42 Mbit/s. Only one hole was punched |

The corrected scenario, with 400 MiB on quiet cores and a debug log, then had one valid run that passed the checker. `get` took 88.8 s:
37.8 Mbit/s, which is **60%** of all uplinks against the goal of 80%, and 40.9 Mbit/s (65%) in the middle. It punched six holes.

## Open

- While most copies move, a reader gets a tenth of the uplinks. Whether its requests concentrate on a few nodes, or repair takes their turns, was not traced.
- In the corrected scenario, `bottleneck` was `link` in 76 of 88 progress lines, on a gigabit link without a queue. It should be `nodes`. A rate that has stopped rising counts as a full link.

Not tried: dishonest relays or relayed holders on real processes, several sections, ZIP downloads, Windows, and the memory of the gateway and the mount on a small machine.
