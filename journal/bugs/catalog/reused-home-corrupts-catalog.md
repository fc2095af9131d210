# Another account's state.sqlite entered the catalog

**Found by:** an independent tester (a model), clients.

**Symptom:** After a recovery in a home whose previous user had deleted only the secret and the kit, `ls` failed with
`corrupt_data` on all computers.

**Cause:** The database did not name its account, so its records were appended to the new user's catalog.

**Fix:** The table `owner` names it. A database of an earlier version is another account's if it has intact records and
none decrypts. Commands refuse it, and `init` renames it.

**Cost:** One table in the unreleased version 3.

**Tests:** `tests/faults/client/test_reused_home_corrupts_no_catalog.py`.
