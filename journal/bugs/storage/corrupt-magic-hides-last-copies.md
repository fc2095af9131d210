# `leave` approved deleting last copies whose headers had lost their magic

**Found by:** an independent tester (a model), operators.

**Symptom:** With a wrong bit at the start of each block of a segment and of the index, `leave` succeeded while 24 of 29 chunks had no other copy.

**Cause:** A scan took all data after one corrupt header for that one record.

**Fix:** A damaged record explains only its own size, and the data after it is another one. [The same change](leave-miscounts-damaged-records.md) has the cost.

**Tests:** `tests/faults/storage/test_leave_counts_last_copies_with_corrupt_magic.py` (`slow`).
