# A failed `key rotate` left no working recovery kit

**Found by:** a review of the project's records (a model).

**Symptom:** With the nodes down, the rotation disabled the old secret and failed. Once the home was lost, no
kit worked.

**Cause:** The new secret reached the kit only after the ledger and the nodes had answered.

**Fix:** The kit gets the new secret as a pending key, beside the current one, before the ledger learns of it.
If the ledger refuses the current key, `init` completes the rotation to the pending one. A home that is lost
before its newest kit is copied is recovered from the older kit with the treasurer's `unfreeze --key`; only
uploads since the rotation are then missing.

**Cost:** One more line in the kit, which earlier releases ignore.

**Tests:** `tests/faults/client/test_unfinished_rotation_keeps_access.py`,
`tests/system/test_killed_commands.py`.

**Rejected:** Letting a recovered home rotate to the kit's pending key while the current one still works: a
thief of the first home has that key too.
