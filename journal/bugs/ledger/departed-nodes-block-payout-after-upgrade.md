# Nodes that left under 0.1.0 blocked payouts

**Found by** an independent tester (a model), operators.

**Symptom.** After the upgrade, `payout` waited for nodes that were long gone.

**Cause.** The conversion has to guess the witnesses, since those books record no contact.

**Fix.** While no recorded witness has stored a checkpoint, any as many nodes will do.

**Tests.** `tests/faults/operators/test_departed_nodes_block_no_payout_after_upgrade.py`, `WitnessesTest.AssumedWitnessesThatAreGoneAreReplaced`.
