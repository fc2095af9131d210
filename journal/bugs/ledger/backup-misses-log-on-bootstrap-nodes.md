# An older backup starts a second history on its former replicas

Found by an independent tester (a model), payments. `--replica` replaced the bootstrap nodes in the search, and an empty set was accepted before the current network file was known.

The bootstrap nodes are now asked after the named ones, and the nodes that answered are asked for a newer file before a first set or a lossy election. A database without a log asks the bootstrap nodes only
once all named ones have answered, since they may hold the log of an abandoned upgrade. Cost: a round trip at such an election.

Test: `test_backup_finds_log_on_bootstrap_nodes`.
