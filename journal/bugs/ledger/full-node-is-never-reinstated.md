# A full node stayed suspended, and a full network suspended all nodes

**Found by** an independent tester (a model), payments.

**Symptom.** A node that had shed its standby copies kept 16 overdue challenges.

**Cause.** A suspended node had one role at all seven ranks, and only the role of a standby had the exemption
for full nodes.

**Fix.** A suspended node is a member or a standby, and its missing copy fails only in a repetition. That
excuses a full standby, and a full member if another holder is full too, since nobody could take its bands. A
member's word alone is no excuse.

**Tests.** `SuspensionTest.SuspendedNodeReturnsAlthoughItIsTooFullForStandbyCopies`,
 `tests/faults/payments/test_full_node_is_reinstated.py`.
