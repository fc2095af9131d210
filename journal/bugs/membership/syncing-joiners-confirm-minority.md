# Syncing joiners confirmed a minority

**Found by** an independent tester (a model), membership. Release 0.2.0 has it too.

**Symptom** 3 of 8 nodes are cut off from the other 5, and 5 new nodes join the 3. After the isolation timeout both sides attest, although the ledger reaches both. In two runs, 5 and 8 of the minority's 11 chunks lacked 3 receipts of their close group (P1).

**Cause** `MajorityCheck::query_minority` counted every node with a record as present, also joiners that held nothing before the partition (8 of 13). The other side lacks only 3 of the 8 nodes that it remembers, so its checks have ended.

**Fix** The check also fails if the nodes that have been active are a minority of those that answer the ledger, and a joiner then does not activate. That needs at least 3 nodes
on the other side, so one stray node cannot block a network that has lost its disks. A joiner may not reach the ledger. So a node without a confirmation tells joiners the number of all
nodes that it remembers, which [keeps them isolated](minority-joiners-sign-receipts.md) beyond the 5 minutes.

**Failed attempt** Without that second part, joiners activated while the ledger was down, and were a majority when it returned.

**Rejected** Letting no joiner activate without the ledger would keep nodes that have lost their state syncing for as long as it is down. Letting every node ask for ever costs the ledger
about 190 requests a second at 30,000 nodes, and leaves minutes in which both sides attest.

**Cost** New nodes no longer end the outage of a minority, or of an even split. After a real loss of over 40%, joiners stay syncing while the ledger is down.

**Tests** `GrowingMinority.*`; `tests/faults/membership/test_syncing_joiners_confirm_no_minority.py` (`slow`).
