# A dangling link to the kit failed `key rotate`

**Found by:** a review of a related fix (a model).

**Symptom:** `key rotate` and `init` ended with `not_found` if `recovery-kit.txt` was a symbolic link to an absent
drive.

**Cause:** The link counted as an existing kit, whose read error was final.

**Fix:** They treat it as a damaged kit: the link gets another name, and a new kit is written. `put` still only warns.

**Tests:** `test_rotation_replaces_dangling_link_to_kit`.
