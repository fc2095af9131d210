# Chunks were unreadable during an upgrade to sections

**Found by:** a review of the project's records (a model).

**Symptom:** In the upgrade from 0.1.0 with `section_depth=2`, `get` ended with `unavailable` while running nodes listed every
chunk.

**Cause:** The reader searched only the address's section.

**Fix:** The [directory of sources](leaving-holders-are-not-asked.md). Here nearly every node is a source in several sections,
so an announcement has a bitmap of 256 parts of the section, and a reader gets only the sources of its chunk's part.

**Tests:** `tests/faults/membership/test_chunks_stay_readable_during_sectioned_upgrade.py`; `Source.AnActiveNodeOfAnotherSectionIsRead` in
`src/replication/source_test.cpp`.
