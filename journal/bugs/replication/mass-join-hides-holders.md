# A mass join hid the old holders

**Found by:** an independent tester (a model), membership.

**Symptom:** Five nodes stored the chunks of an empty section. After 78 nodes joined, files were `unavailable`.

**Cause:** Tables narrow by node counts, wherever the chunks are, and the reader searched only the address's section.

**Fix:** The [directory of sources](leaving-holders-are-not-asked.md).

**Tests:** `tests/faults/membership/test_holders_are_found_after_mass_join.py`; `Source.AnActiveNodeOfAnotherSectionIsRead` in
`src/replication/source_test.cpp`.
