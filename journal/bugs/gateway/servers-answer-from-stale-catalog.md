# Servers answered from an old catalog although the ledger answered

**Found by:** independent testers (models), connectors and clients.

**Symptom:** A listing had 0 of 150 objects during a slow refresh. Reads gave old bytes during a long commit. A mount kept its last version
for ever after a refusal or an unreadable root, and showed a pin instead of a new version. A true `If-Match` got 412. An endpoint did not
start during an outage.

**Cause:** The S3 endpoint and the mount each had their own refresh, and each continued with its last state after a timeout or a failure,
whatever the cause. The endpoint's reads also shared one locked catalog with its commits.

**Fix:** `CatalogFollower::wait_for_records` is the one rule: a request waits for a poll that is recent enough, gets its failure, and gets
the last known state only if the exchange with the ledger has failed temporarily. The endpoint follows with a second catalog, which stores
nothing on the nodes, and reads from whichever of its two is further. A refusal of a change needs a poll that began after the request. A
mount's lookups wait for its root, and fail with it.

**Cost:** The endpoint holds the catalog twice. When an outage begins, requests by name pause once for up to 5 s. With the ledger up and the
nodes down, a project that has changed since its pin fails instead of showing the pin. A removed member's mount fails.

**Tests:** `tests/faults/connectors/test_s3_listing_waits_for_slow_refresh.py`,
`tests/faults/connectors/test_s3_reads_stay_current_during_commit.py`,
`tests/faults/connectors/test_s3_reads_stay_current_during_own_commit.py`,
`tests/faults/connectors/test_s3_endpoint_starts_without_ledger.py`, `tests/faults/connectors/test_true_condition_is_not_refused.py`,
`tests/faults/connectors/test_names_are_current_or_fail.py`.

**Not built:** One catalog with a request that only asks for news: reads would fail throughout each long commit.

**Failed attempt:** Each change first waited for a poll of its own, to resolve its bucket. Concurrent changes then reached the queue one round
trip apart, and could take several commits. The commit now checks the name instead.
