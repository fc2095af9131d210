# `init --recovery-key` failed on a damaged `secret.key`

**Found by:** an independent tester (a model), from a bug report of go-btfs.

**Symptom:** With an empty or zero-filled `secret.key`, an intact kit did not repair the home.

**Cause:** Only an absent file was restored.

**Fix:** A damaged secret or kit is renamed to `corrupt-*` and written again from the other one, or from
`--recovery-key`.

**Tests:** `tests/faults/client/test_init_repairs_damaged_secret.py`.
