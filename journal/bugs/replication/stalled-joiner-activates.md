# A joiner that could not receive chunks became active without them

**Found by** an independent tester (a model), history.

**Symptom.** Behind an MTU black hole a joiner activated all bands after 305 s, with none of its chunks.

**Cause.** Five minutes without progress ended any catch-up. The same mistake was in three more places: a silent minority was skipped even
if it had all copies of some addresses; a chunk that was given up no longer counted; and a catch-up did not wait for chunks that repair had
queued before it began. A new test found the last.

**Fix.** Time now only turns a source into a silent peer. Those are skipped only at positions where three of the seven holders have
answered, and never if they are half of all peers. A chunk that most of its holders list is awaited without a timeout. Waiting for every
chunk with two sources would let two liars keep all nodes out. An active node whose fetches have all failed for 3 minutes returns to
`syncing`, so that other nodes complete its groups.

**Cost.** A node stays `syncing` for as long as it cannot fetch, or has no room in a full network.

**Tests.** `BlockedFetches.*` and `CatchUp.*` in `src/replication/catch_up_test.cpp`;
`tests/faults/membership/test_stalled_joiner_stays_inactive.py`.
