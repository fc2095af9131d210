# One absent upgraded witness blocks a payout

**Found by** an independent tester (a model), operators.

**Symptom.** Four nodes ran 0.2.0, and the only upgraded one was off. `payout` was refused, and asked for a majority of 5 nodes although 4 answered.

**Cause.** Only witnesses that have stored a checkpoint vote, while the message counted all.

**Fix.** The message says that nodes of 0.2.0 do not count.

**Open.** The refusal remains. Nodes of 0.2.0 store no checkpoint, so they answer alike for current books and for books that lack a payout.
Counting them would pay earnings twice. Start that node, or run `reconcile --ignore-absent-nodes`. The test is expected to fail.

**Failed attempt.** Counting all answers while only a minority stores checkpoints made the test pass, and let rolled-back books allow a payout
(`test_previous_release_nodes_confirm_no_rolled_back_payout`). Hiding a counter in the certificates, which 0.2.0 does store, was not tried:
their sequence also decides which payout account is the newer one. The upgrade guide's order, nodes first, avoids the state.

**Tests.** `tests/faults/operators/test_payout_needs_only_upgraded_replicas.py`.
