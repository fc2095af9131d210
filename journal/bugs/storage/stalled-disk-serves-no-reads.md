# A node whose disk stalls on writes served no reads

**Found by** an independent tester (a model), recorded histories, with `fsfreeze`.

**Cause.** A read that found corruption waited for the writers' lock, or wrote, on its own thread. Each repetition took another of the node's four threads, which the state files and the log share.
Eight reads could be running, so hung reads also blocked all writes.

**Fix.** A failed read is repeated on the writer's one thread, which alone discards. Four reads run at once, as before in effect, and the node has four further threads.

**A gap in that fix.** The next tester showed that a read of a corrupt chunk then waited for the stalled writer. With 40 such chunks, repair spent its transfers on timeouts, and left half of 50 intact last copies.
The repetition now fails after 5 s, as a read error, which deletes nothing and is no denial. That repair still takes about 6 minutes.
A third tester's one full run of its test repaired nothing. The cause is not traced; a stall in the index would give that, and the test now repeats such a freeze.

**Open.** A stall inside a transaction of the index still blocks every read, since the index has one connection. It is exclusive, so that it needs no shared-memory file on a full disk.
A second connection could read the rows (`reads_log`), but listings and summaries also need the state in memory that the same mutex guards. It was not built.

**Tests.** `test_stalled_disk_supplies_intact_chunks.py`; `test_stalled_disk_serves_reads.py`, whose case `index_write` is expected to fail.
