# Repair forgot a chunk, and the member was active without it

**Found by** independent testers (models), storage and repair.

**Symptom.** Members were `active` with a backlog of 0 and lacked chunks for good, in three ways: a source refused once and the other one left;
a cancelled read unlisted a corrupt copy; a nearly full node gained bands for chunks that it had declined as a standby.

**Cause.** A list that had been read was trusted until the *peer* changed it. Single places reopened lists, and others forgot to.

**Fix.** A read list claims that each of its chunks is stored, queued or declined. Each of the three now has one place that ends the claim:

| Claim | Ends at |
|---|---|
| Queued | The queue's only removal, which reports every need that was not completed. An unreadable copy is on no list, so its address is retried |
| Stored | The store's count of unlisted chunks, less those that reads have reported. Any rest reopens all lists and compares with all peers |
| Declined | A vacancy, a change of the own bands, and the return of space for standby or night copies |

A read list that equals the own one is forgotten, so reopening costs only the lists that differ. A band also waits for a chunk that one source
refused and another listed, and for needs that were queued between the start of a catch-up and the comparison with their source.

**Rejected.** An expiry of all read lists: 10 minutes for a node of 16 TB would be tens of kilobytes a second, for ever. A read error as a failure of
its source: one bad sector would suspend that source for all chunks, and could deactivate the fetching node.

**Cost.** A chunk that several nodes list and none supplies delays its band by up to 5 minutes. An unreported loss costs one comparison with each peer.

**Tests.** `SeededAntiEntropy.*`, `AntiEntropy.*`; `test_repair_returns_to_source_that_refused_once.py`,
`test_corrupt_copy_is_refetched_after_cancelled_read.py`, `test_raised_weight_fetches_declined_chunks.py`.

The first of these fault tests still failed at times, for [another cause](returned-chunks-are-not-announced.md).
