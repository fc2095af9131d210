# A member without a deposit could not finish `key rotate` after `unfreeze --key`

**Found by:** an independent tester (a model), teams.

**Symptom:** Each repetition ended with "account has not had a deposit yet", so the nodes never got the rotation's record.

**Cause:** Only the request that rotates a key appends its record without quota, and an assigned key needs no such request.

**Fix:** Beyond its quota, an account may have four records of a rotation's size for each generation of its key.

**Tests:** `test_unfunded_member_finishes_assigned_rotation`, `CatalogTest.AssignedKeyGetsFourShortRecordsWithoutQuota`.
