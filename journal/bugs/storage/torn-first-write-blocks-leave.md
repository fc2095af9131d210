# A torn first write of a segment blocked `leave`

**Found by:** an independent tester (a model), storage.

**Symptom:** After a power loss in the first batch of a segment, `leave` reported damage for good. A regression of [another fix](leave-miscounts-damaged-records.md).

**Cause:** A segment without a row in the index looked like one of a rebuild, whose end is not excused as torn.

**Fix:** A rebuild first gives each segment a row with size 0, as does a truncation. A start excuses the end of a segment without a row.

**Cost:** The first batch of an empty store still looks like a rebuild, and then needs `--ignore-damaged`.

**Tests:** `DamageReportTest.OmitsTheTornFirstWriteOfASegment`; `test_leave_succeeds_after_torn_first_write.py` (`slow`).
`DamageReportTest.OmitsTheTornFirstWriteOfAnEmptyStore` shows the cost, and is expected to fail.
