# `ls` and `find` succeeded with an incomplete catalog

**Found by:** a review of the project's records (a model).

**Symptom:** With the ledger down, `find` reported no match and status 0 for a saved file. `verify --all`
passed over records that do not decrypt.

**Cause:** Both cases only warned. `find` also took a damaged stored file list for an empty one.

**Fix:** `ls` and `find` print what the home has and then fail, like `verify --all` and `repair --all`, if the
ledger was not read or a record is absent or does not decrypt. A damaged file list is fetched again.

**Cost:** A script that runs `ls` without the ledger now gets status 75, with the same output.

**Tests:** `tests/faults/client/test_stale_find_reports_no_false_absence.py`.

**Rejected:** Failing for every record that does not decrypt: a thief could then block these commands for
good. Such records only warn once the secret is rotated and all its earlier keys are known.
