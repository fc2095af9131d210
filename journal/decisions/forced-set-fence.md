# Fencing the replicas that a force has dropped

Superseded in part: [deposits, imports and the sample of nodes](../bugs/ledger/nodes-absent-at-force-confirm-a-payout.md).

## Problem

`replica force` installs a set without the old majority. If that majority returned before the ledger had reached it, it confirmed any
backup from before the force, and the same earnings were paid twice. An upgrade had the same shape: release 0.3.0 confirmed a change
with one witness, and the conversion went on without an absent one.

## Options

| Option | Outcome |
|---|---|
| A payout needs all replicas | Helps only if the force kept one of them, and one dead replica then stops payouts |
| Leave a pointer on the bootstrap nodes | By default those are the replicas |
| Store it as a checkpoint of 0.3.0 on each node | No gossip, so new nodes lack it; and it keeps that mechanism alive |
| **State the forced term in the signed network file** | Chosen. Nodes of 0.3.0 pass it on, and the scan after a force already takes the file to nine nodes in ten before any account is served |

The file alone only shortens the window. It closes for payouts because each first reads the file from a set of nodes that intersects
those nine tenths. A fresh census would do, but takes minutes at 30,000 nodes. A sample of 64 with 22 answers takes one round trip, and
consists only of uninformed nodes with a probability below one in a million.

An independent tester (a model) still got a second payout. Its replicas were nodes, unlike those of the unit tests, and filled the quorum themselves: in a network of 8, and
with a backup whose census had seen no other node. Replicas are now excluded, and the sample also follows the logged registrations and audits.
It also ran `publish` on the older copy, whose file then outranked the one with the force. That one now skips 1,000 sequence numbers.

The member was first a field of `NetworkConfig`. Only the ledger reads it, and `sign_successor` keeps unknown members, so it moved to `ledger/forced_set`.

## What no program can tell

| Case | It looks exactly like | The ledger |
|---|---|---|
| An older database reaches the dropped majority, and no informed node | a current one while the nodes are down | takes deposits and payments, but refuses a payout and says why. Once it learns of the force it counts as restored, so the payments are collected and the deposits repeated |
| A database of 0.3.0 lacks a change that only an absent witness has | a current one while a volunteer is off | refuses a payout and names the witness. Only the administrator knows whether the database was an old copy |

Refusing everything in the first case would make uploads depend on a quorum of all nodes at each start of the ledger. In the second, with 30% of the
nodes off at night, 94% of the upgrades have an absent one among their 8 witnesses, so imports are not held up: a deposit never leaves as money, and the
witness's return freezes payouts and names a row that may repeat its deposit.

## Tests

`ForcedSetTest`, `test_replicas_alone_confirm_no_payout`, `CheckpointImportTest.PayoutNamesAbsentHolder*`.
