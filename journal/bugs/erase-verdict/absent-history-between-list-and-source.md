# A subdirectory was safe to erase although its card had lost its history

**Found by:** an independent tester (a model), client, from reading.

**Symptom:** The history of `Day` referred to that of `Day/A001`, which was absent. `put Day/A001 --verify` was refused, but `put Day/A001/DCIM --verify` checked no hash and passed.

**Cause:** Only the references to paths within the source were kept.

**Fix:** A reference to the history of a directory between the list and the source must be met too. Otherwise the result is `not_checked`.

**Test:** `TreeRecordsTest.HistoryAboveTheTreeRequiresTheHistoryBetweenThem`.
