# A drive that failed its second attempt stopped the other copy and the upload

**Found by:** an independent tester (a model), drives.

**Symptom:** The intact copy was NOT COPIED, and nothing was saved. An only drive that failed also gave a false warning about the
card's MHL lists.

**Cause:** Each attempt computed the checksums and hashes anew, and an aborted one left them incomplete.

**Fix:** The first complete pass sets them, and later attempts compare. No attempt follows an incomplete first pass.

**Tests:** `tests/faults/client/test_drive_that_fails_its_second_attempt_stops_no_other_copy.py`.
