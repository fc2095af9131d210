# The minority of a partition signed receipts after 5 minutes, or at once without state

**Found by:** a review of a related fix (a model).

**Symptom:** A client that reached the ledger and only the minority got receipts from nodes outside the close group.

**Cause:** Isolation ended by a timeout, because a node cannot tell a partition from the loss of the others. Nodes without state missed nobody.

**Fix:** The ledger decides, since no upload works without it. A node sends it the ids of its siblings, and the ledger dials a sample of the other
nodes that its censuses have found in that range. While those that answer are over 40%, the node attests nothing. It asks once after each start. It
also *needs* an answer if it has no history, or lacks over 40% of the nodes that it remembers, however slowly they went; a restart does not end that.
For a node without a history, the ledger counts a silent node for 5 minutes. Only attestations wait, so reads and repair still need no ledger.

A fixed quorum was rejected, because a network that had really lost most nodes would never accept an upload again.
A first version also started a census for the first question of a new network, which changed when its ledger records witnesses.

**Still open:** If the ledger too is cut off with the minority, that side attests after 5 minutes. All of its programs then receive exactly the
messages that they would after a real loss, so no rule can refuse in one case and recover in the other. Clients on the other side cannot pay meanwhile.

**Not a bug:** A restart during the isolation starts its 5 minutes again. The node has not seen whether the others returned while it was down, and
after a restart of the whole section it must wait for them.

**Cost:** A new ledger request, and an added field in `state/replication`. While the ledger is down, a new node activates 10 s later, and neither it nor the
survivors of a mass failure attest. If the ledger reaches both halves of an even split, neither attests. A ledger of 0.2.0 confirms every node.

**Tests:** `src/replication/majority_check_test.cpp`, `PartitionedMinority.DoesNotAttestAfterItsStateIsLost`.
`PartitionedMinority.DoesNotAttestAfterTenMinutes` shows the open case.
