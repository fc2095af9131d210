# A snapshot of a host with the only replica pays the same earnings twice

Found by an independent tester (a model), repair. A set of one was its own quorum after any restart, and the payout asked the nodes only about forced sets.

Each restart of a set of one now counts as a restore, except in a test network. And each payout publishes its number in the network file, and answers only once a majority of the polled nodes has that file.
A database that learns of a payout which it lacks counts as restored. The network file was chosen over a new request because nodes of 0.4.0 store and pass it on.

Cost: a public network with one replica needs `reconcile` after each restart of it. A payout raises the file's sequence number by 100.

Tests: `test_single_replica_repeats_no_payout`, `LogWriterTest.RestartOfTheOnlyReplicaCountsAsForced`, `PayoutGuardTest.*`.
