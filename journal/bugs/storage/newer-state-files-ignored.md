# A node ignored state files of a newer format

**Found by:** an independent tester (a model), review.

**Symptom:** After a downgrade it started, and overwrote `state/traffic`.

**Cause:** The check named three files, and the other readers dropped each error.

**Fix:** The start checks every file of `state/`, and the format of the stored network file. A pass over the
other discarded results found that a read error reset the monthly count, or the measured uplink and so the
number of positions; that a failed save of the count was not repeated; that an unlistable data directory
counted as empty; and that `init` took a configuration file that it could not inspect for a missing one. The
save is now repeated, and the others are errors.

**Cost:** A node does not start with an unreadable `uplink` file, or with a monthly limit and an unreadable
count. The message names the remedy.

**Tests:** `test_newer_state_files_are_refused.py` in `tests/faults`;
`TrafficMeterTest.AReadErrorDoesNotResetTheCountOfALimit`.
