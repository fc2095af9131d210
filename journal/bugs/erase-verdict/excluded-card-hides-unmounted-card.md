# Excluding a mounted card hid the unmounted one beside it

**Found by:** an independent tester (a model), client.

**Symptom:** `--exclude /cards/A` gave the verdict although `cards/B` was empty.

**Cause:** Mounts were noticed only by entering them.

**Fix:** The scan also reads the system's mount table, which shows excluded mounts and bind mounts.

**Tests:** `tests/faults/client/test_exclusion_hides_no_unmounted_card.py`.
