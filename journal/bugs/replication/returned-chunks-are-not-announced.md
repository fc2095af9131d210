# A holder never announced last copies that had left its store and returned

**Found by** `test_repair_returns_to_source_that_refused_once.py`, in one of four runs. With the nodes' status recorded each second, it failed in 9 of 16.

**Symptom.** Five empty members were active with no backlog, while the only holder listed all 52 chunks.

**Cause.** The test makes a segment unreadable for 15 s. If the holder's check of its segments fell into that time, it unlisted the chunks.

1. The members had seen its lists, and it remembered their fingerprint as announced.
2. They compared again while its store was empty. That answer takes a shortcut, which did not record that they now knew no list.
3. The same chunks returned, with the fingerprint that it took for announced. A node without lists compares with nobody.

The comparison that each node makes once a minute regardless did not help either, because it only asked, and announced nothing.
And had the holder announced the returned chunks, it would have told one peer every 10 s: 78 minutes for a section of 470.

**Fix.** The shortcut records its answer. The comparison of each minute carries the own fingerprint, so no wrong belief about a peer lasts. After its store has lost or regained chunks, a node announces to all peers at once.

**Why the seeded test missed it.** It removed copies from nodes, but none ever returned by itself, and no store became empty.

**Cost.** 9 bytes a minute. Under uploads, up to one more comparison a minute.

**Tests.** `ReturningSegment.*`, `SeededAntiEntropy.FindsLastCopies*` (6 of 8 seeds failed); `test_repair_finds_segment_that_has_returned.py`.
