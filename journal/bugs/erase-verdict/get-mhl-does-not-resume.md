# `get --mhl` did not resume while hashing

**Found by:** an independent tester (a model), client.

**Symptom:** After Ctrl-C the same command failed with `already_exists`.

**Cause:** The staging directory was removed before the hashing.

**Fix:** The generation is written inside the restore, before its last step.

**Tests:** `tests/faults/client/test_get_mhl_resumes_after_interrupted_hashing.py`,
`RestoreTest.UnfinishedLastStepResumesAndProtectsDirectories`.
