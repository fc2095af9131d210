# Restarted relays without positions never learned of the relayed members

**Found by:** an independent tester (a model), membership.

**Symptom:** All dialable nodes were leaving, and restarted. New clients ended with `network_unreachable`, although five members were active through those relays.

**Cause:** Nobody pings a node without positions, and it stores only dialable contacts.

**Fix:** Such a node takes each node that reserves it as a relay for a candidate.

**Tests:** `Source.RelayedMembersAreReadAfterTheirLeavingRelaysHaveRestarted`, `test_restarted_relays_find_relayed_members.py`.
