# A repeated rotation stored unpaid records without a limit

**Found by:** an independent tester (a model), review.

**Symptom:** 16,000 repetitions of one `RotateKey`, each with another value, all got a proof of price 0.

**Cause:** The record of a rotation is exempt from the quota, and a repetition was exempt too, whatever its
value.

**Fix:** Only the call that changes the key is exempt. A repetition takes the path of every other record: free
if the log has it, otherwise charged and refused for a frozen account.

**Tests:** `CatalogTest.RepeatedRotationChargesAnotherValueLikeAnyRecord`,
`tests/faults/protocol/test_repeated_rotation_stays_within_catalog_quota.py`.
