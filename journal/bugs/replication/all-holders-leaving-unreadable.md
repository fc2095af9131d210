# Nothing could be read while all nodes were leaving

**Found by:** an independent tester (a model), storage.

**Symptom:** All five nodes ran `leave` and kept running. `get` ended with `network_unreachable`.

**Cause:** The lookup discarded responders without positions, and after a failed lookup the reader asked nobody.

**Fix:** The [directory of sources](leaving-holders-are-not-asked.md). Lookups remember the responders without positions
(`UnrankedResponders`). If no node is ranked, sources announce themselves to those, and readers ask those.
A leaving node also remains a relay while it knows no other dialable node.

**Tests:** `tests/faults/storage/test_chunks_are_readable_while_all_holders_leave.py`; `Source.IsReadWhileNoNodeHasPositions` in
`src/replication/source_test.cpp`.
