# A command that starts during `key rotate` gets `permission_denied`

**Found by:** an independent tester (a model), recorded histories.

**Symptom:** It advised a recovery, although the repetition works.

**Cause:** Only a secret that had changed since the command's start made the refusal temporary.

**Fix:** So does a pending secret while another command holds the home's lock.

**Test:** `TeamTest.RefusalDuringRotationInSameHomeIsTemporary`.
