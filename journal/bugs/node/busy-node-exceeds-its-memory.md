# A busy node exceeded its 64 MiB

**Found by** the test bed, in `once-full-nodes` and `two-homes`: 65.8 and 64.1 MiB. With 24 slow clients, 4 readers and 2 refilling nodes among 7, it was 65 to 77 MiB in every run.

**Cause.** Three parts of the memory each had a limit or none, and nothing bounded their sum.

| Part | MiB at the peak |
|---|---|
| The program and its libraries | 17 |
| The heap, mostly the buffers of connections | 7 to 10 |
| Payloads. The documents said 25, but uploads had borrowed the idle share of repair since the [upload credit](../../decisions/upload-credit.md) | 31 to 36 |
| Gaps in the payloads' arena, between blocks of 64 KiB, chunks, and records that are one page larger | 3 to 11 |

**Fix.** While the arena extends beyond 32 MiB, it returns its gaps to the kernel. The pool's capacity is what the rest of the process leaves of 64 MiB, less a margin of 5, between 27 and 39 MiB.

**Rejected.** One size for chunks and records in the arena saved 4 MiB, but nothing under uploads in blocks. A smaller fixed pool would slow every node for the sake of one with many connections.

**Cost.** A node with many connections or a large store has 18 MiB for uploads instead of 30. On 7 nodes of a busy machine, `put` had 157 and 178 MiB/s, and before 191 and 156.
The simulator has no such memory, so its nodes always have the full pool.

**Tests.** `test_busy_node_stays_within_its_memory.py` (`slow`), with peaks of 57 to 62 MiB; `PageArenaTest.KeepsNoGapResidentBeyondItsLimit`, `PayloadPoolTest.FollowsItsBudget*`.
