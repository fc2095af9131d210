# The report hid the unsaved job of a clone

**Found by:** an independent tester (a model), cards.

**Symptom:** A card was verified, and the job of its edited clone was paused. The report had one row, SAFE TO ERASE.

**Cause:** It merged jobs by their samples. Only the queue also compared their instance ids.

**Fix:** The report's key includes the instance id.

**Cost:** A card without change times that is added again after a reconnection has two rows.

**Test:** `test_report_lists_unsaved_clone`.
