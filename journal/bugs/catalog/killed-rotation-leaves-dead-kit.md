# A killed `key rotate` left a kit without the secret

**Found by:** an independent tester (a model), client.

**Symptom:** SAFE TO ERASE, although the home's kit got `permission_denied`.

**Cause:** `secret.key` was replaced before the kit, and no command compared the two.

**Fix:** The kit is written first. The end of each `put` and each erase verdict checks that the kit has the
secret, writes it again with a warning if not, and fails if it is another account's.

**Tests:** `tests/faults/client/test_killed_rotation_gives_no_verdict_without_valid_kit.py`,
`tests/system/test_killed_commands.py` (a kill at each sync of `init` and `key rotate`).
