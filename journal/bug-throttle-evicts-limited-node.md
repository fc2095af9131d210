# throttle-evicts-limited-node

**Found by:** an independent tester (a model) of other fixes.

**Symptom:** An upload of many small chunks gets a node with `download_limit` evicted (a regression).

**Cause:** forwarded payloads use up their subnet's allowance, and the listener then resets its probes.

**Fix:** open. Proposed: separate allowances for handshakes, control requests and transfers. That passed this test once, but its unit test was unfinished, so it is not included.

**Tests:** `tests/faults/protocol/test_throttle_evicts_limited_node.py`, which is expected to fail.
