# Syncing joiners confirm a minority

**Found by** an independent tester (a model), membership. Release 0.2.0 has it too.

**Symptom** 3 of 8 nodes are cut off from the other 5, and 5 new nodes join the 3. After the isolation timeout both sides attest, although the ledger reaches both. In two runs, 5 and 8 of the minority's 11 chunks lacked 3 receipts of their close group (P1).

**Cause** `MajorityCheck::query_minority` counts every node with a record as present, also joiners that held nothing before the partition (8 of 13). The other side lacks only 3 of the 8 nodes that it remembers, so its checks have ended.

**Fix** None yet. Proposed: count only nodes with active positions, and do not activate while the check fails; or let every node repeat the check at a low rate. No code was tried. By reading, the first proposal stops nodes that have all lost their data from activating while the ledger counts even one other node as live, and it makes [the restarted ledger's count](bug-restarted-ledger-counts-dead-nodes.md) block more joiners.

**Tests** `tests/faults/membership/test_syncing_joiners_confirm_minority.py` (`known_bug`, `slow`).
