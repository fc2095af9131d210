# A node that could not dial kept its rank, and its last copies were not repaired

**Found by:** an independent tester (a model), membership.

**Symptom:** It evicted all peers but stayed `active` in their tables. A chunk that only it had still had one copy after
11 minutes.

**Cause:** It blamed each failed dial on the peer, and its empty table made it refuse its lists to every caller.

**Fix:** It detects the fault as a node with [only IPv6](../membership/ipv6-only-nodes-join-nothing.md) does, and deactivates its
positions. Its callers become part of the view that its lists come from, though not of its table. It cannot announce
changes, so siblings compare lists once a minute with a holder that stays inactive. Withdrawing the positions would have
been simpler, but a source must dial to announce itself, so its chunks would have become unreadable.

**Cost:** One comparison a minute from each sibling, also for a restarted node whose catch-up takes over a minute.

**Tests:** `tests/faults/membership/test_repair_continues_despite_outbound_blocked_member.py`,
`OutboundBlock.MemberLosesItsRankAndItsLastCopiesAreRepaired`.
