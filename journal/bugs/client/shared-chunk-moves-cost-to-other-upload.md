# One shared chunk moved an upload's cost to another

**Found by:** an independent tester (a model), payments.

**Symptom:** Two concurrent cards cost 0 and 800 in `ls` instead of 2,800 and 700, and the unfinished one
vanished.

**Cause:** Any upload that touched one chunk of another became its successor, and all streams shared one row.

**Fix:** The home lists the chunks of each unfinished upload. Another one is merged only if it has the same
path or size, was idle during this run, and has at least half of its chunks in this upload. Each stream has
its own row, and a running upload whose row is removed creates another.

**Cost:** `state.sqlite` has version 3, and one more row per chunk until the upload ends.

**Tests:** `tests/faults/payments/test_shared_chunk_cost_stays_with_its_payer.py`,
`StateDatabaseTest.OneSharedChunkMergesNoUpload`,
`StateDatabaseTest.StreamMergesEarlierAttemptButNoRunningOne`.
