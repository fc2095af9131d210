# `leave` reported "2565 of 513 are checked"

**Found by** an independent tester (a model), histories.

**Cause.** A pass that repeats the unproved intervals added its chunks to the count of the full pass.

**Fix.** Only a full pass counts.

**Test.** `test_leave_counts_each_checked_chunk_once.py` (`slow`).
