# `rename` blamed the ledger for an outage of the nodes

**Found by:** an independent tester (a model), clients.

**Symptom:** With all nodes down, it failed with `ledger_unavailable`.

**Cause:** The ledger holds a change until a node has seen it, and only `put` checked whether any node answers.

**Fix:** Every command ends with that check.

**Tests:** `tests/faults/client/test_rename_without_nodes_names_their_outage.py`.
