# Tables changed their depth without end

**Found by:** an independent tester (a model), membership.

**Symptom:** After the last dialable nodes of a section died, its neighbors switched between two depths up to 150 times a second,
and `verify` reported false damage.

**Cause:** A bucket without a dialable node counted as empty, which widens the table. The depth rule counted the relayed nodes as
enough, and narrowed it again.

**Fix:** A subtree without a dialable node is never dense. Its own nodes apply the same rule, so both halves share one table.

**Tests:** `tests/faults/membership/test_depth_settles_beside_relayed_section.py`;
`SectionTest.ASectionWithoutADialableNodeSharesItsSiblingsTable`.
