# A node that had left stayed "safe" after a loss that no holder reported (partly open)

**Found by:** a review of a related fix (a model).

**Symptom:** A chunk left the indexes of its other holders, and the verdict stood until the next check of all chunks, which can be hours away. A repeated `leave` succeeded too.

**Cause:** A holder's loss count came from a callback of the reader, which does not run if the read was cancelled or timed out, although the store unlists the chunk.
A repeated `leave` asked only about holders that had changed, so it also missed the losses of release 0.2.0, which reports no count.

**Fix:** The store itself counts each chunk that leaves its index without a removal; the simulated store does the same. Each run of `leave` asks about every chunk.

**Cost:** About 240 bytes of queries for each chunk and run of `leave`.

**Open:** Bytes that decay on the other holders while nobody reads them. No fix is possible: only a read shows that, and reading five copies of a whole store
takes hours or days, so no verdict of 90 s can cover it. The samples find widespread damage, and the scrubbers a single chunk within 30 days.

**Tests:** `LeaveVerdict.IsWithdrawnForALossThatNoHolderHasNoticed`, `LeaveVerdict.CoversEveryChunkAfterARequest`, `DamageReportTest.CountsAChunkThatAReadUnlists`.
`LeaveVerdict.IsWithdrawnForCorruptionThatNoHolderHasRead` shows the open case.
