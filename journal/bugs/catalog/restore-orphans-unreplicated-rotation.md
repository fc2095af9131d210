# A ledger restore orphaned an unreplicated rotation

**Found by:** an independent tester (a model), client.

**Symptom:** After a `key rotate` whose record no node stored, and a restore of the ledger, the home's commands failed
with `not_found`, and its kit recovered an empty account without an error (a regression).

**Cause:** The home dropped the old secret from its kit although the rotation was not durable. The ledger took the
unknown key for a new account.

**Fix:** The file `rotation-unreplicated` has both secrets, and is written before the home adopts the new one, also by
`init`. While it exists, the kit and `key export` have both. If the ledger lacks the rotation, `key rotate` reverts to the
old secret and repeats it. `OpenAccount` and `SyncCatalog` state that their key is a rotated one, and the ledger refuses
it with the remedy if it lacks that rotation.

**Cost:** Two added wire fields, which an older ledger ignores. The home's other commands fail until `key rotate` is repeated.

**Tests:** `tests/faults/client/test_unreplicated_rotation_keeps_uploads_after_restore.py`.
