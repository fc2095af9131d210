# A deep source made its project an invalid manifest

**Found by:** an independent tester (a model), client.

**Symptom:** After a source of 256 levels was added with `--into`, `get` of the project failed.

**Cause:** The writer counted levels from the source, and the reader from the project.

**Fix:** The manifest's limit is derived from the other two: 16 + 1 + 256. The writer also counts the entries of stored
subtrees against the reader's limit.

**Tests:** `tests/faults/client/test_into_respects_depth_limit.py`, `GraftTest.DeepestSourceIsReadableAtDeepestPath`,
`GraftTest.RefusesWhatAReaderWouldRefuse`.

The first fix left `get --mhl`, which scans its output as a source, at 256 levels.
