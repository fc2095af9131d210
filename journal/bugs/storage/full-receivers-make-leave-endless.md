# `leave` neither ended nor named the cause if the fifth receiver was full

**Found by:** an independent tester (a model), operators.

**Symptom:** After 9 minutes, `leave` still said that 45 chunks were not yet proved.

**Cause:** Only a lack of ranked nodes counted as blocked, not a lack of those with space.

**Fix:** Each pass counts the chunks for which fewer than five targets have space. If that count does not fall between two passes, the node reports the cause, and the command fails after another minute.

**Cost:** The command can fail although a receiver would make room some minutes later. The node continues to leave.

**Tests:** `Leaving.IsBlockedWhileTheFifthReceiverIsFull`; `tests/faults/storage/test_leave_ends_when_receivers_are_full.py` (`slow`).
