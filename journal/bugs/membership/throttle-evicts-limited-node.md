# An upload of small chunks evicted a node with a download limit

**Found by:** an independent tester (a model), protocol.

**Symptom:** A live node with `download_limit=64K` was evicted 12 to 15 times in a minute.

**Cause:** Inline payloads used up their subnet's only allowance in the request throttle. The listener then
closed that subnet's new connections, which probers count as refusals.

**Fix:** Handshakes, control requests and other requests have separate allowances.

**Cost:** A flooding subnet can add 12 KiB/s instead of 4. A flood of handshakes still resets the probes of
its own subnet.

**Tests:** `ListenerTest.AcceptsProbeFromSubnetWhoseTransfersAreThrottled`, `test_throttle_evicts_no_limited_node.py`.
