# Nodes that were off during `replica force` let an older database pay again

Found by an independent tester (a model), payments. The force informed nine in ten of the online nodes, and a payout asked a third of all recent ones, so the two need not meet.

`reconcile` after a force, and each payout, now need a majority of one sample. A random sample was dropped, since two majorities of different samples need not meet; it is the 64 nodes that registered first, which growth does not change.

An older database also confirmed deposits and transfers with the dropped replicas alone. They now need a third of that sample, once per term and ten minutes. An import also waits for the witnesses of 0.3.0, as a payout does.

Two older tests refuted the first version. A majority of the nodes that are no replicas refused a network with 5 of 8 nodes running, so the majority is of all. And a reversal must work with all nodes silent, so it polls none.

Cost: a payout needs half of the sample instead of a third, and the other commands can now need `--ignore-absent-nodes`. `wallet transfer` waits for the nodes, or for an operator's waiver.

Tests: `test_nodes_absent_at_force_confirm_no_payout`, `ForcedSetTest.ChangeThatOnlyDropped*`, `CheckpointImportTest`.
