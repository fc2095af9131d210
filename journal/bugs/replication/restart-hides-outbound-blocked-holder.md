# A restart removed a node that cannot dial out from all tables

**Found by:** an independent tester (a model), membership.

**Symptom:** After the restart, its last copies were not repaired.

**Cause:** Its first record has no positions. Peers erased it without an eviction, or took its answer for a return and stopped dialling it. It could not announce the next record.

**Fix:** A sibling that withdraws is dialled like an evicted one, and both are until they are in the table again.

**Cost:** Leaving nodes get some of those dials, whose total rate is unchanged.

**Tests:** `OutboundBlock.LastCopiesOfARestartedMemberAreRepaired`, `test_outbound_blocked_holder_is_found_after_restart.py`.
