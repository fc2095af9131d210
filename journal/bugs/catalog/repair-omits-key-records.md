# `repair --all` did not store lost key records again

**Found by:** an independent tester (a model), clients, by reading.

**Symptom:** The nodes had lost the record of a rotation, and `repair --all` succeeded without it.

**Cause:** It stored only the record of each upload.

**Fix:** It also stores all key records.

**Cost:** One store per rotation.

**Tests:** `tests/faults/client/test_recovery_data_stays_current.py`.
