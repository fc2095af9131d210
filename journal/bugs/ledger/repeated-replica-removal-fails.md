# A repeated `replica remove` failed with `not_found`

**Found by** an independent tester (a model), payments, by reading.

**Cause.** Only the current set was searched. A retry after a lost answer also reported failure for a change that had happened.

**Fix.** It succeeds for a member of any set in the log. A name that never was one still fails.

**Test.** `QuorumTest.ReplacedSetHasWholeLog`, which had required the error.
