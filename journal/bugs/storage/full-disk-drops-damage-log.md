# On a full disk, the index forgot damaged last copies that the log lacked

**Found by:** an independent tester (a model), storage.

**Symptom:** `leave` succeeded after a restart while 750 chunks had no other copy. A corrupt log had the same effect.

**Cause:** A failed write of `damaged-records` left no trace, and an incomplete log affected only the scans of existing segments.

**Fix:** A failed write extends the file by a hole, which needs no block and reads as an invalid entry until a retry overwrites it. An incomplete log withholds the verdict. Keeping the rows instead was rejected: an unwritable log would stop all puts and repair.

**Cost:** After such a restart, or damage to the log, `leave` needs `--ignore-damaged`. If the file cannot even be opened or extended until the node stops, only a scan finds the records again.

**Tests:** `DamageReportTest.HasACorruptLogEntry*`; `test_damage_log_survives_full_disk.py` (`slow`).
`DamageReportTest.HasAMissingSegmentAfterTheLogCouldNotBeOpened` showed the lost entries, until [the index kept them](index-state.md).
