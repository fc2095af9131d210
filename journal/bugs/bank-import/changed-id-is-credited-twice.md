# A transfer whose id changed between two exports was credited twice

**Found by:** an independent tester (a model), reports.

**Symptom:** An OFX transfer with a new id and date, and a CSV or camt row with a new id on the first day of its file, counted as new.

**Cause:** A deposit of the same source was compared only on its own day, and only where ids were known to change.

**Fix:** Each row states the period that its file lists. A deposit of its source, account and amount within that period and 6 days, which the file lacks, holds the row back. The cost is a decision by the treasurer when two files split a day on which one payer sent one amount twice.

**Tests:** `ImportTest.RowThatMayReplaceAnUnlistedDepositIsHeldBack`.
