# `revoke-node` did not check a node that did not answer

**Found by** a review of the project's records (a model), and an independent tester (a model), operators.

**Symptom.** A last holder that was briefly offline, or had a new address, was revoked. So was any node while the ledger reached none, and one whose chunks had only unreadable other copies.

**Cause.** The check needed the node's own list of chunks and passed without one, and it trusted the others' indexes.

**Fix.** Without that list it checks every sent chunk of the address range that the node could hold. Where under three other nodes list a chunk, one must read it.

**Cost.** One wire field. The check of an offline node covers at least two sections, and refuses if any chunk there is lost, whoever held it. Nodes of 0.2.0 answer from their index.

**Tests.** `tests/faults/operators/test_revocation_checks_moved_holder.py`, `NetworkTest.ALastHolderThatIsBrieflyOfflineIsNotRevoked` and the three tests after it.
