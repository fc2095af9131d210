# Duplicate blocks bypassed the payload pool

**Found by:** an independent tester (a model), review.

**Symptom:** 1,500 unfinished requests for one block took 100 MiB, while the pool counted 1 MiB.

**Cause:** Each request for a missing block got a buffer under the chunk's one permit.

**Fix:** That permit covers one buffer per block, and each further one needs a permit of the class for blocks.
After the join, the blocks are slices of the joined chunk.

**Cost:** A hedged block waits while that class is full.

**Tests:** `test_duplicate_blocks_share_payload_pool.py` in `tests/faults`;
`NodeTest.DuplicatesOfAnArrivingBlockAreChargedToThePool`.
