# `nodes` listed dead nodes as active

**Found by** an independent tester (a model), operators.

**Symptom.** After a start at which no node answered, all kept their old state.

**Cause.** An empty census was recorded only after a successful one.

**Fix.** Every census is recorded.

**Tests.** `tests/faults/operators/test_nodes_lists_no_dead_node_as_active.py`.
