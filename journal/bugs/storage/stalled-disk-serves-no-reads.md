# A node whose disk stalls on writes served no reads

**Found by** an independent tester (a model), recorded histories, with `fsfreeze`.

**Cause.** A read that found corruption waited for the writers' lock, or wrote, on its own thread. Each repetition took another of the node's four threads, which the state files and the log share.
Eight reads could be running, so hung reads also blocked all writes.

**Fix.** A failed read is repeated on the writer's one thread, which alone discards. Four reads run at once, as before in effect, and the node has four further threads.

**A gap in that fix.** The next tester showed that a read of a corrupt chunk then waited for the stalled writer. With 40 such chunks, repair spent its transfers on timeouts, and left half of 50 intact last copies.
The repetition now fails after 5 s, as a read error, which deletes nothing and is no denial.
A third tester's one full run of its test repaired nothing. The cause is not traced; a stall in the index would give that, and the test now repeats such a freeze.
A reviewer (a model) noted that the thaw between two freezes could let the node discard the corrupt chunks. A check that they remain then failed in one of four runs, so each freeze now follows a new corruption.

**A second gap.** Each corrupt read waited its own 5 s, and a node asks an unproven source for one chunk at a time. So 40 corrupt chunks cost 200 s in each round of repair, which took from 6 to over 10 minutes:
one run of the test ended with 1 of 50 chunks missing. Now a corrupt read fails at once if the writer has been in one operation for 5 s.

**Open.** A stall inside a transaction of the index still blocks every read, since the index has one connection. It is exclusive, so that it needs no shared-memory file on a full disk.
A second connection could read the rows (`reads_log`), but listings and summaries also need the state in memory that the same mutex guards. It was not built.

**Tests.** `StalledWriterTest`; `test_stalled_disk_supplies_intact_chunks.py`; `test_stalled_disk_serves_reads.py`, whose case `index_write` is expected to fail.

**A stop on a frozen disk.** A tester saw a node that had not ended 15 s after SIGTERM. Linux keeps a thread that writes to a frozen file system in an uninterruptible wait (`percpu_rwsem_wait`):
two threads of such a node were in it 15 s after SIGTERM, and still 15 s after SIGKILL. So no program can end there before the thaw.
