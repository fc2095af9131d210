# Slot summaries that follow the change

## The problem

A slot had one reach: the common prefix of all positions that decide its chunks. A node with over 16 bands has up to four clusters of chunks in a slot, so the
reach was the whole slot, in which every sibling has a position. One failure made it read its whole index. So did each start, and each stored chunk cost a listing of its slot: 15,600 rows at 16 TB.

## Options

| Option | Verdict |
|---|---|
| Invalidate a slot only if the sibling has a list in it | 10% by calculation, since the other three clusters are read too |
| Sums for each class of addresses with the same ranking, and no reads at all | The XOR order depends on bits far apart, so classes are no ranges. Estimated at 1 to 2 million |
| Quarters of slots, each with its own lists | Stores each list twice, and a few distant surplus copies widen a quarter's reach to all of it |
| **64 parts with only a reach and a fingerprint** | Chosen. A stale part is ranked under the old view and subtracted, then under the new one and added |

[Running fingerprints](slots.md) were once rejected because a cancelled write can still take effect. A stored chunk is now only a hint: it is applied if the store's own summary
of the slot confirms it. The saved summaries are checked the same way, so they need no ordering with the store's writes.

Saving them was not enough. A restarted node's bands are syncing, which changes the view at every one of its chunks, although no assignment changes; `get_assignment_effect` omits such changes.
And each sibling that is not yet admitted would be ranked out and in again, so a large node waits for its table first.

## Results

`slots_benchmark`, a section of 470, synthetic rows in a real index, one run each. "Before" is the `SlotIndex` of 0.3.0 on the same store. KiB read for one failure, the mean of 35; a return costs the same.

| Chunks; own bands among the siblings' | Index | Before | Now | Saved summaries |
|---|---|---|---|---|
| 1.6 million; 64 among 32 | 103,200 | 103,289 | 4,274 (4.1%) | 745 |
| 2.4 million; 38 among 38 | 154,144 | 154,233 | 5,510 (3.6%) | 483 |
| 16 million; 64 among 32 | 1,032,496 | 1,032,555 | 27,007 (2.6%) | 769 |

At 16 million the first ranking read the index 1.8 times, because verifying a slot's leaves after listing it missed SQLite's cache. A listing now verifies them from its own rows.

**Misses.** Pages set a floor: with about 140,000 chunks and 38 bands a failure reads 32% of the index, 3 MB. By calculation 8,192 slots would make it about 15% at 2.4 million chunks.
35 failures at once still read 75 to 83% of the index.
