# A get that was killed while it removed its staging directory could not be repeated

**Found by:** an independent tester (a model), drives.

**Symptom:** Each repeat failed with `already_exists`, although all files were intact.

**Cause:** Without its owner marker, the staging directory counted as a foreign entry.

**Fix:** The comparison with a finished output ignores a staging directory that has no owner.

**Tests:** `tests/faults/client/test_get_killed_while_removing_staging_resumes.py`.
