# Nodes that had missed two splits formed their own network

**Found by** an independent tester (a model), recorded histories.

**Cause.** They rejected all current records as too deep, and admitted each other. With a peer in its table, a node asked only its peers for a newer network file.

**Fix.** A node also asks the ledger, or else the bootstrap nodes, 10 s after its start, and every 3 minutes while its majority is not confirmed. A reader repeats its request every 5 s until the first answer.

**Tests.** `NetworkFileGossip.*`; `test_nodes_rejoin_after_two_splits.py`.
