# Abandoned reads of lost files blocked every file of a mount

**Found by** an independent tester (a model), connectors.

**Symptom.** After twelve readers of lost clips had exited, an intact clip gave no byte for 180 s.

**Cause.** The kernel allows 12 background requests by default, and never cancels one.

**Fix.** The mount asks for the protocol's limit. Cancelling on `release` cannot work, because the kernel
sends it only after the reads have ended. The two decoder slots had the same mistake: a stripe that lacks too
many chunks now gives up its slot while it waits.

**Tests.** `tests/faults/connectors/test_lost_files_block_no_other_mount_read.py`;
`ChunkLoaderTest.ARebuildWaitsNeitherForRetriesNorForLostStripes`.
