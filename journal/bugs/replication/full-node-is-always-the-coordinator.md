# Every retry chose the same full coordinator

**Found by:** an independent tester (a model), payments.

**Symptom:** Up to 3,019 offers went to one full node, and the upload failed beside four healthy members.

**Cause:** A node without an attestation got the default sending rate, which beat slow members despite the
penalty for failing.

**Fix:** A chunk counts each coordinator's failures over its attempts, and chooses among those with the
fewest. An unresponsive node gets the lowest rate of the candidates. A claimed rate, which had no bound,
counts up to 8 times the next highest one.

**Tests:** `tests/faults/payments/test_upload_succeeds_when_coordinator_is_full.py`.

`CoordinatorPoolTest.AClaimedRateCountsUpToEightTimesTheNextHighest` fails without the bound on a claimed rate.
