# Sending small objects again paid for nearly all their content

**Found by:** an independent tester (a model), connectors.

**Symptom:** 64 objects of 900,000 bytes cost 66 chunks, and their repetition 61.

**Cause:** Tails are packed with whatever shares their commit, so the packs depend on the timing of the requests.

**Fix:** A buffered `PutObject` waits for the key's earlier changes, reads the key's object from the nodes, and keeps its chunks if the
bytes are equal. An unreadable object, or one without parity, is saved again.

**Cost:** The repetition downloads the object.

**Tests:** `tests/faults/connectors/test_repeated_small_objects_are_not_paid_again.py`,
`tests/faults/connectors/test_s3_changes_take_effect_once.py`.

**Remains:** The packs of a commit that was paid but never appended are paid again if the requests group differently. The guide says so.
