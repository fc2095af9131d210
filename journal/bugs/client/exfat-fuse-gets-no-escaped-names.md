# Names were not escaped on exfat-fuse

**Found by:** an independent tester (a model), client.

**Symptom:** `take 1:2.mov` failed with `not_found`.

**Cause:** The rules came from the file system's type, which is FUSE's.

**Fix:** At the first name that some drive would refuse, `get` tries such names on that drive.

**Tests:** `tests/faults/client/test_exfat_fuse_gets_escaped_names.py`,
`test_refused_names_are_escaped_also_on_a_second_drive`.
