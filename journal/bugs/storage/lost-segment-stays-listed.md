# A running node kept listing the chunks of a lost segment

**Found by** an independent tester (a model), storage.

**Symptom.** Ten minutes after it had found a segment missing, a member lacked 438 of 500 chunks and listed all of them.

**Cause.** Only the chunk that was read left the index. The same held for a shortened or overwritten segment, and an append made a shortened
one look whole.

**Fix.** Every 10 s, and after each corrupt read, the store compares its index with the segment files, and also indexes one that returns. A
damaged header has the segment's other headers read. The store counts such events, and the node then repeats its catch-up, because
anti-entropy would take an hour to ask 400 peers. A leaving node proves its chunks again.

**Cost.** One `stat` for each GiB every 10 s.

**Tests.** `CorruptionTest.RunningStoreFollows*`, `AppendDoesNotConcealATruncation` and `ReadOfAnOverwrittenRecord*` in
`src/storage/corruption_test.cpp`; `tests/faults/storage/test_lost_segment_is_unlisted.py`.
