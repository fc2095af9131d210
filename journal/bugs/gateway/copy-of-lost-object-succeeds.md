# CopyObject succeeded although the nodes lacked the object

**Found by:** an independent tester (a model), clients.

**Symptom:** The copy of an object that had lost more chunks than its parity replaces got 200.

**Cause:** A copy only copied the spans.

**Fix:** `ContentChecker` reads the source from the nodes first, with a reader whose cache is at most seconds old. A repeated
`CompleteMultipartUpload` does the same.

**Cost:** A copy, also a change of metadata, downloads its source. A probe would not be cheaper: without the plaintext it fetches each chunk
too.

**Tests:** `tests/faults/connectors/test_copy_of_lost_object_fails.py`.
