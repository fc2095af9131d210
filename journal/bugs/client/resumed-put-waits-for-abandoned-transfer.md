# A resumed `put` sometimes sent a quarter more than it had left

**Found by:** the project's own test, on busy cores, three times. Reproduced in 1 of 14 runs on two cores with twelve busy loops.

**Symptom:** `test_interrupted_put_is_listed_and_resumes` failed with 26 or 30% surplus traffic.

**Cause:** The interrupted `put` had sent some chunks as blocks, and their nodes keep such an assembly for 15 s, so that its sender can resume.
The next `put` has another nonce. A node lets a new transfer wait up to 3 s for one that is arriving, and the client takes 2.5 s without
admission for a stall. So it sent each such chunk to a second coordinator, just as the first admitted it.

**Wrong guess:** Busy cores raise the round trip above 10 ms, which would enable the copies of an upload's tail. The log had no copy, but seven stalls.

**Fix:** A transfer does not wait beside an assembly that has no request. Ending that assembly was rejected: a live one is idle
between two blocks, so two members who save one card would end each other's.

**Cost:** Two clients that send one chunk at the same moment may both transfer it.

**Test:** `NodeTest.AnAbandonedTransferDelaysNoLaterOne`; the system test is unchanged.
