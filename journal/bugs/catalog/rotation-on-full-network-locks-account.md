# A rotation on a full network locked the account

**Found by:** an independent tester (a model), client.

**Symptom:** While no node stored its record, `key rotate` and `init` failed on every repetition, and `ls` with
`permission_denied`.

**Cause:** The ledger had disabled the old secret, but the home adopted the new one only after the nodes' receipts.

**Fix:** The home adopts it after at most a minute, and later commands store the record. `key rotate` then reports
`unavailable`, and leaves both secrets in the kit's copy, because a restored ledger may expect the old one. A marker in
the home makes a repetition store the record before it rotates again, so that a loop cannot use up the 100 rotations.

**Tests:** `tests/faults/client/test_rotation_on_full_network_keeps_access.py`.
