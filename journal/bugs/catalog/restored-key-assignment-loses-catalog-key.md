# A restored key assignment lost the previous catalog key

**Found by:** an independent tester (a model), client.

**Symptom:** After `unfreeze --key`, a `key rotate` whose record no node stored, and a ledger restore, the repeated
`key rotate` succeeded, but uploads under the previous secret were no longer listed (`corrupt_data`).

**Cause:** The restored ledger regains the assignment without its `previous_catalog_key` record.
`replicate_previous_rotation` found no backlog, and removed the marker that had the old secret.

**Fix:** Before it removes the marker, `key rotate` appends and replicates that record if the catalog lacks the old
secret's key. Until then, `ls` fails with `corrupt_data` and advises that command.

**Tests:** `tests/faults/client/test_restored_key_assignment_keeps_catalog_key.py`.
