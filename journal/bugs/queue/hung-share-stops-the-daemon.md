# A share that hung stopped all jobs, and the pages

**Found by:** a lead of an independent tester (a model), review.

**Symptom:** With 24 watches of a share whose server was gone, no job ran and the pages did not answer. One job of such a share held up all later ones, and named no cause.

**Cause:** Each blocked call kept one of 24 threads. A job kept its position in the order while it scanned or read.

**Fix:** The daemon adds threads while a trivial call waits for over 2 s. A run asks each of its drives at its start, and whenever it makes no progress. After 15 s without an answer it shows as waiting,
and up to 12 such runs hold up no other.

**Considered:** A fixed pool of that size would give each thread a heap of its own in every daemon. Ending the run would block another thread at each retry.

**Follow-up:** A running job resolved and examined some paths on the daemon's main thread, so a share that started to hang just then stopped the daemon. `strace` of that thread showed them. They now run on workers, and the copy directories are resolved once.
That thread still closes the descriptors of a copy. A hang there was not reproduced. Test: `test_daemon_main_thread_accesses_no_drive.py`.

**Regression:** An independent tester (a model) found that a copied job then waited for its hung source, which it does not need. Its start no longer asks that drive.

**Tests:** `test_hung_share_stalls_no_other_job.py`, `test_copied_job_needs_no_hung_source.py`.

**Regression of the follow-up, from an independent tester (a model):** A job called the copy on an unplugged drive damaged, because it looked for unplugged drives only while all were present.
Test: `test_unplugged_copy_is_not_reported_as_damaged.py`.

**Found by one failure of `test_copied_job_needs_no_hung_source.py` under load:** A copied job still resolved the path of its source, which passed only while the kernel had cached that lookup.
A job's path is resolved when it is added, so a run no longer does. The test has a second case that waits for the cache to expire.

**Regression of that, from an independent tester (a model):** If a symbolic link had replaced a parent of the source, the copy's record had the resolved path, and the job looked under the other one.
A run that finds no record now resolves the path, and looks again. Test: `test_copied_job_needs_no_source_behind_symbolic_link.py`.

**Found by two failures of `test_job_of_hung_share_stalls_no_job[True]`:** The next job got its turn, but sent nothing. A writer reserved memory for up to 128 chunks before it read them, and below about 50 Mbit/s, or early in an upload,
the client has only 96 MiB for all jobs. A writer now has at most six unread chunks, twice its concurrent reads. The effect on throughput was not measured.
A first attempt to reproduce it passed, because on loopback that memory soon exceeds 128 MiB. Tests: `test_unread_chunks_of_hung_share_stall_no_job`, `WriterTest.StalledSourceLeavesMemoryToAnotherWriter`.
