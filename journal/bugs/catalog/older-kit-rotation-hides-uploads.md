# A recovery from an older kit hid uploads and lost the valid secret

**Found by:** an independent tester (a model), clients.

**Symptom:** After `unfreeze --key` for a home with an older kit, another home listed no uploads, or refused the only
valid kit. A disabled kit replaced a valid secret.

**Cause:** Secrets were ordered by their generation byte, which two homes count separately, and replaced secrets were
never read again.

**Fix:** `init` adds the kit's secrets and asks the ledger. Opening the catalog tries the home's other secrets on
records that do not decrypt, and appends a key record for each that helps. See
`bug-repeated-rotation-disables-kept-kit.md`.

**Cost:** A home changes to a newer kit only while the ledger answers. Records under a secret that no home of the
current one has seen still only warn, because they look like a thief's.

**Tests:** `tests/faults/client/test_older_kit_rotation_keeps_uploads.py`.
