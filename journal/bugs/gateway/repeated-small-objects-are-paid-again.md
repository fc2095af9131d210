# Sending small objects again paid for nearly all their content

**Found by:** an independent tester (a model), connectors.

**Symptom:** 64 objects of 900,000 bytes cost 66 chunks, and their repetition 61.

**Cause:** Tails are packed with whatever shares their commit, so the packs depend on the timing of the requests.

**Fix:** A buffered `PutObject` waits for the key's earlier changes, reads the key's object from the nodes, and keeps its chunks if the
bytes are equal. An unreadable object, or one without parity, is saved again.

**Cost:** The repetition downloads the object.

**Tests:** `tests/faults/connectors/test_repeated_small_objects_are_not_paid_again.py`,
`tests/faults/connectors/test_s3_changes_take_effect_once.py`.

**Second fix:** The packs of a commit that was paid but never appended were still paid again if the requests grouped differently. A commit now writes its small objects to the spool first. When one
of them is sent again, `BatchSpool` writes the same set as a tree of its own, and the requests take their entries from it after comparing the bytes (`test_interrupted_commit_is_not_paid_again.py`: 6 chunks instead of about 60).

**Rejected:** A chunk of its own for each tail, which up to doubles the price. Completing the commit after a restart, which could overwrite a later confirmed write.

**Cost:** One more write of each batch to disk, without a sync. The replay pays for up to five chunks.

**Regression, found by a tester (a model):** The replay paid for all unpaid objects of a commit that `--max-total` had refused, and could use up the next run's limit. Dry runs now cut the batch to its paid
part, and a batch expires after a day (`test_repeated_object_pays_for_no_refused_commit.py`).

**Remains:** A batch with at most 3 MiB in packs is not kept, since its replay would cost as much (`BatchSpoolTest.SmallInterruptedCommitIsNotPaidAgain`, expected to fail).
A lower bound would add the replay's manifest to each repetition that arrives in the same group, which has the same packs anyway. A replay that keeps its manifest in memory would fix it, but was not built:
a sink cannot tell manifest chunks from the last data and parity chunks, and one of those that stayed in memory would be lost.
