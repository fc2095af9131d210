# Concurrent `put --into` paid for each conflict

**Found by:** an independent tester (a model), payments.

**Symptom:** Six concurrent additions paid 6,600 instead of 3,600.

**Cause:** Each attempt of the compare-and-swap paid for a new root and mirror first.

**Fix:** Additions take turns under an advisory lease of 15 s in the books, which the holder renews.
The compare-and-swap stays, so a lost lease costs two chunks and no addition: that takes a writer of an earlier release,
or a holder that is stuck for 2 minutes. The first fix kept the lease in one process's memory, which excluded no writer of another
(`CatalogTest.LeaseExcludesWritersOfAnotherLedgerProcess`); each lease request now costs a commit.

**Cost:** Three added wire fields, and two more round trips for an addition. After a killed addition, the next
one waits up to 15 s.

**Tests:** `tests/faults/payments/test_into_conflict_pays_for_no_retry.py`,
`CatalogTest.LeaseExcludesOtherWritersUntilItsReleaseOrExpiry`.

**Rejected:** Swapping before paying: the link depends on the variants, which only the payment fixes.
