# One absent upgraded witness blocks a payout

**Found by** an independent tester (a model), operators.

**Symptom.** Four nodes ran 0.2.0, and the only upgraded one was off. `payout` was refused, and asked for a majority of 5 nodes although 4 answered.

**Cause.** Only witnesses that have stored a checkpoint vote, while the message counted all.

**Fix.** The message says that nodes of 0.2.0 do not count.

**Open.** The refusal remains. Nodes of 0.2.0 store no checkpoint, so they answer alike for current books and for books that lack a payout.
Counting them would pay earnings twice. Start that node, or run `reconcile --ignore-absent-nodes`. The test is expected to fail.

**Tests.** `tests/faults/operators/test_one_upgraded_witness_blocks_payout.py`.
