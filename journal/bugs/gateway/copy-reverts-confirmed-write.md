# A CopyObject onto the same key put old bytes over a confirmed write

**Found by:** an independent tester (a model), clients.

**Symptom:** A change of metadata within 1 s after another computer's write, or during a write on the same endpoint, restored the earlier
bytes. Both requests succeeded.

**Cause:** The source and its conditions were read from a cached catalog before the request queued, and the commit checked only the
destination.

**Fix:** The source is read after a poll of the ledger. The commit then requires that its own catalog and tree still have that very object;
otherwise the request starts again, up to 8 times. `UploadPartCopy` also reads after a poll.

**Cost:** One more request to the ledger for each copy; concurrent requests share it.

**Tests:** `tests/faults/connectors/test_metadata_change_reverts_no_confirmed_write.py`.

**Not built:** Resolving the source only inside the commit: its chunks would then be checked under the catalog's lease.
