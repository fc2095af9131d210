# A removed replica never freed its log

**Found by** an independent tester (a model), payments, by reading.

**Symptom.** Up to 100 GB kept counting toward the node's `capacity`.

**Cause.** Only an appended entry expired others, and only by the last entry's time.

**Fix.** A log that the ledger has not used for a day, and whose last entry is over 32 days old, loses its payments and is compacted. The permanent entries stay, since an older backup follows their sets.

**Cost.** A member with a clock that is over 32 days ahead, during a ledger's outage of over a day, frees its payments too. A replay from it then counts as a restore. A node that restarts every day frees nothing.

**Test.** `SqliteLogStoreTest.UnusedLogFreesItsPaymentsOnceAllHaveExpired`.
