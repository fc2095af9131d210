# `leave` said "safe" while the node had the only copies

**Found by** an independent tester (a model), storage.

**Symptom.** After a node had left, the others restarted with empty disks. `leave` succeeded again while 1,761 of 2,152 chunks had no other copy.

**Cause.** The periodic sample first sent its 16 chunks and then had them proved, so it could not fail. The verdict had no age, a long first
pass never looked back, and the command returned the stored verdict.

**Fix.** After the proofs, the verdict rests on a check that sends no chunk: a proved sample, and `CopyMonitor`, which asks the holders'
indexes. It asks about every chunk at first and then for at most 5% of the time, and in between about the chunks whose holders have changed or
have a new record. The verdict expires after 90 s, also in a suspend. `leave` triggers a check, and accepts only one that began after its own start.

A correct sample alone would miss the loss of a few chunks. Proving all bytes again takes days, in which the holders change again. The
handoff's own completion could not be used, because one failing member would prevent leaving.

**Cost.** About 240 bytes of queries for each chunk and full check. A repeated `leave` takes a few seconds. `/status` has the new key
`leave_verdict_age_seconds`. Copies that become corrupt after their proof are found only by the samples.

**Tests.** `LeaveVerdict.*` in `src/replication/proof_expiry_test.cpp`; `tests/faults/storage/test_leave_verdict_is_withdrawn_after_outage.py`.
