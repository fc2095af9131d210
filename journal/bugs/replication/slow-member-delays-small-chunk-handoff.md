# A slow member delays the handoff of small chunks

**Found by** an independent tester (a model), storage. A remaining case of 99ec20c0.

**Symptom** A leaving node has the only copies of 80 uploads of 450 KiB, and one of six other nodes has a `download_limit` of 64K. `leave --timeout 120s` fails, and 112 to 128 of 400 chunks still have no second copy. Release 0.2.0 fails too; with 40 uploads it passed 2 of 2 runs, and the current code 1 of 3.

**Cause** `push_chunk` in `offer_sender.cpp` records a duration only above 512 KiB, so `is_push_slow` is never true. The minimum of 10 s applies to each push, and `send_offers` waits for a free slot without judging slow pushes.

**Fix** `PushTracker` judges a target by the time per byte of all its recent pushes, of any size, running and cancelled ones included. The verdict
outlasts the batch, so later batches do not wait 10 s each, and a slow target occupies no slot.

**Cost** A slow target's pushes are cancelled earlier; it fetches those chunks from its peers. If it is needed, the last round still waits for it.

**Tests** `tests/faults/storage/test_slow_member_delays_no_handoff.py` (`slow`); `Source.LeavesWithSmallChunksWithoutWaitingForASlowMember`, which takes 18 s instead of 120.
