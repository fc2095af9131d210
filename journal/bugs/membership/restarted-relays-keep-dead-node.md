# Restarted relays made a dead relayed node count as alive

**Found by:** an independent tester (a model), membership.

**Symptom:** After two restarts of all its relays, a dead node stayed in tables for over 70 s.

**Cause:** The `busy` of restarted relays counted as the node's answer, and each restart extended it by 29 s.

**Fix:** That answer is inconclusive and refutes no report. 29 s after the first one, without an answer or
message of the node, it is a refusal.

**Cost:** A restarted relay answers with the code `syncing`. Release 0.2.0 counts that as a timeout of that relay.
A first version recognized the answer by its text.

**Tests:** `RelayedNodeTest.DeadNodeIsEvictedWhileItsRelaysRestart`, `test_restarted_relays_keep_no_dead_node.py`.
