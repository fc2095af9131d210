# A home's kit kept an outdated network file

**Found by:** an independent tester (a model), clients, by reading.

**Symptom:** After a published update, the kit still named the old endpoints.

**Cause:** Only `init` and `key rotate` wrote the kit.

**Fix:** A command ends by writing the kit again if the home's network file is newer. A kit that is a symbolic link
stays.

**Tests:** `tests/faults/client/test_recovery_data_stays_current.py`.
