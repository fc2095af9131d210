# "damaged" was replaced although nothing was repaired

**Found by:** an independent tester (a model), client.

**Symptom:** An addition, or a sample that missed the lost chunks, brought back a good verdict.

**Cause:** The latest result always won, whatever it covered, and damage was known to one home under one link.

**Fix:** "damaged" stays until a full check covers its path. It is recorded in the catalog, and survives additions. A
good sample replaces no bad result.

**Cost:** `verify` and `repair` with a home synchronize the catalog, and write a record when damage appears or ends.

**Tests:** `tests/faults/client/test_damaged_verdict_stays_until_repair.py`.
