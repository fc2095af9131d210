# A copy of the home took over a frozen account

**Found by:** a review of the project's records (a model).

**Symptom:** After `freeze`, a stolen home ran `key rotate`, and the owner's kit got `permission_denied` for
good.

**Cause:** A rotation ignored the freeze on purpose, so that the owner could rotate. The ledger cannot tell
the owner from the thief, who have the same key.

**Fix:** A frozen account refuses rotations. The owner's `key rotate` names its new public key, and the
treasurer's `unfreeze --key` makes that key the credential in the transaction that unfreezes. This also
returns an account that a thief has rotated first, or whose newest kit is lost.

**Cost:** One added field of `FreezeAccountRequest`. The rotation of a frozen account needs the treasurer.

**Tests:** `CatalogTest.FrozenAccountTakesOnlyAssignedKey`, `CatalogTest.AssignedKeyUndoesRotationsOfThief`,
`tests/faults/client/test_frozen_account_cannot_be_taken_by_rotation.py`.

**Rejected:** Only refusing: between `unfreeze` and the owner's rotation, the thief could still be first.
