# Busy sources made a healthy node deactivate its positions

**Found by:** an independent tester (a model), membership. The fix of [stalled-joiner-activates](stalled-joiner-activates.md) caused it.

**Symptom:** While readers filled the holders' `upload_limit`, a node with standby copies to fetch withdrew all its active positions, and blamed its own connection.

**Cause:** A rate limit gives a background payload no turn while others wait. Those timeouts counted as evidence that the node cannot receive chunks.

**Fix:** Only urgent transfers count. After a failure, one background transfer a minute runs as an urgent one, and all do once such a transfer has failed.
A guaranteed share for background payloads would still be too slow under a low limit, and sources of 0.2.0 have none.

**Cost:** A starved node takes up to one chunk a minute from the readers' bandwidth.

**Tests:** `BlockedFetches.OfBackgroundPriorityAloneDoNotDeactivateANode`, `test_busy_sources_deactivate_no_healthy_node.py`.
