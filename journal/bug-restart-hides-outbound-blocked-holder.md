# restart-hides-outbound-blocked-holder

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** A node that cannot dial out leaves all tables when it restarts, and its last copies are not repaired.

**Cause:** by reading, `LocalView` erases its probing record without an eviction, so nobody dials it again.

**Fix:** open. Proposed: dial such a node again.

**Tests:** `tests/faults/membership/test_restart_hides_outbound_blocked_holder.py`, which is expected to fail.
