# Without the ledger, S3 denied a bucket that its home had never seen

**Found by:** a reviewer (a model), by reading, and then reproduced.

**Symptom:** An endpoint that started during an outage answered `NoSuchBucket`, and in a home without records listed no bucket.

**Cause:** It took the last known state for proof of an absence, unlike the gateway.

**Fix:** Both use `CatalogFollower::check_synchronized`, and answer 503.

**Test:** `test_home_without_records_denies_no_bucket`.
