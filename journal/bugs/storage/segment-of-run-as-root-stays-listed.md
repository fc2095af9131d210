# A node kept listing the chunks of a segment that its user could not open

**Found by** an independent tester (a model), storage.

**Symptom.** A node ran once as root and then as its user. It listed the chunks of root's segment, and did not fetch them again.

**Cause.** It tested the permission only of segments that had changed since their last check, and root had made that check.

**Fix.** Each start tests all segments. **Cost:** one `open` per segment.

**Test:** `tests/faults/storage/test_node_refetches_segments_of_run_as_root.py`.
