# A resumed node deleted the last copies on old proofs

**Found by** an independent tester (a model), storage.

**Symptom.** A node was paused while it shed copies. All other holders died, and two minutes later it deleted 12 to 15 last copies.

**Cause.** Proofs had no age, and a batch of 16 removals checked nothing between them. Two related faults were found by reading: one silent
holder kept the other proofs waiting for 30 s, and a removal that timed out released its lock although it could still run, so the node could
prove a chunk that it was about to lose.

**Fix.** Proofs expire 40 s after their request, by the greater of monotonic and wall-clock time, since the former stops in a suspend. Counting
from the answer would be wrong: it can wait in a socket. Age and view are checked before each removal. Proofs are verified as they arrive.
After a timeout the lock is held until a later write has ended.

**Cost.** A batch that takes over 40 s is proved again. A removal that the disk has already begun still finishes.

**Tests.** `RunningDeletion.*` in `src/replication/proof_expiry_test.cpp`; `tests/faults/storage/test_deletion_needs_fresh_proofs.py`.
