# Nobody read from a node with a failed disk

**Found by:** an independent tester (a model), storage.

**Symptom:** The last holder had withdrawn its bands because its disk was unmounted. It served reads, but `get` ended with
`unavailable`.

**Cause:** A node without positions was in no list that a reader asks.

**Fix:** The [directory of sources](leaving-holders-are-not-asked.md). A node that cannot list its store announces its own
section.

**Tests:** `tests/faults/storage/test_withdrawn_holder_serves_reads.py`; `LeavingSource` in `src/replication/source_test.cpp`.
