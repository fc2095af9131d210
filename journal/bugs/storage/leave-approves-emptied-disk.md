# `leave` approved a node whose chunks were on a disk that it no longer saw

**Found by** the project's own tests, and [accepted as a limit](segment-lost-with-index.md) at first.

**Cause.** Every record of what the node had stored was inside `chunks/`.

**Fix.** The data directory has a copy of `segment-list`. Segments that only it knows deny the verdict until they return.

**Rejected.** Ending that once the node has refilled to its old count: new uploads reach any count, and say nothing about the old chunks.

**Cost.** After a replaced disk, `leave` needs `--ignore-damaged` for good. A loss under an earlier release has left no trace.

**Tests.** `DamageReportTest.HasTheSegmentsOfAReplacedDirectoryUntilTheyReturn`; `test_leave_counts_chunks_of_emptied_disk.py`.
