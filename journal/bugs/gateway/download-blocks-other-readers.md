# One download blocked the other readers of a gateway or mount

**Found by:** an independent tester (a model), connectors.

**Symptom:** At 20 Mbit/s, a read of 1 MiB beside a download of 150 MiB took 46 s, and 0.4 s alone. Opening another link took 108 s.

**Cause:** All fetches waited for the link in one first-in first-out queue, so each dependent fetch followed up to 224 MiB of read-ahead.

**Fix:** A fetch has a rank: the number of pieces that its reader needs before it. The transfer window admits the lowest current rank first.
Files, archives, `cat` and stripe rebuilds keep their ranks current; a manifest chunk has rank 0, and a chunk that two readers share
has the lower one. A new reader so gets the next transfer slots, and two downloads share them.

**Cost:** Running transfers are not preempted, so a fetch on a full link still takes as long as one of theirs. Beside a download, a
player buffers only as far ahead as that download does.

**Tests:** `tests/faults/connectors/test_download_blocks_no_other_reader.py`; `RankedGateTest`, `ReadTest.AChunkOfRankZero*`,
`FileReaderTest.AFetchRank*`, `ChunkLoaderTest.APieceQueueRanks*`.

**Alternatives, not built:** Preferring only the awaited chunk leaves a second reader one slot until its read-ahead has crossed the queue.
A rank that is fixed at the request cannot help a reader that joins another's queued fetch.
