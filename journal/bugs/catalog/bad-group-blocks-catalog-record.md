# One bad group blocked a catalog record

**Found by:** an independent tester (a model), client.

**Symptom:** With three silent members in the record's group, every repetition of `put` failed after all data was saved.

**Cause:** A record had one address. The backlog also ended at its first failure.

**Fix:** An entry has 8 variants, which differ in one field. After 2 s without receipts, the client asks their groups.
If the record's own has no majority and another has, it adds that variant to the catalog and stores it. The backlog
continues while any record succeeds.

**Rejected:** Trying the variants in turn, which in an outage would add them all to the account's quota.

**Cost:** The added field `CatalogEntry.variant`, which earlier releases ignore.

**Tests:** `tests/faults/client/test_catalog_record_avoids_bad_group.py`,
`CatalogIndex.EachVariantOfARecordHasTheSameEntry`, `PaymentTest.CheckOfAGroupNeedsAMajority`.
