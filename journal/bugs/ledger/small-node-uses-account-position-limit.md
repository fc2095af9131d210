# One small node used an account's whole position limit

**Found by:** an independent tester (a model), operators.

**Symptom:** With `account_position_limit` 32, a node with one position left no room for a second node.

**Cause:** The ledger certified, and counted, all that the limit and the invitation allowed.

**Fix:** A node states the positions that its settings give. Under that limit it gets no more than those.

**Cost:** One added wire field. Under the limit, a node cannot grow beyond its first settings.

**Tests:** `test_small_nodes_share_the_position_limit_of_their_account` in
`tests/system/test_node_directory.py`.
