# restarted-relays-keep-dead-node

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** A dead relayed node stays in tables for 74 s if its relays restart (a regression).

**Cause:** a restarted relay's `busy` counts as the node's own answer.

**Fix:** open. Proposed: count it as a refusal after 29 s. That passed this test once, but was not checked further, so it is not included.

**Tests:** `tests/faults/membership/test_restarted_relays_keep_dead_node.py`, which is expected to fail.
