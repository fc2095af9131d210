# A listed key of over 256 names could be neither read nor deleted

**Found by:** an independent tester (a model), clients, by reading.

**Symptom:** GET gave `NoSuchKey`, and DELETE succeeded without effect.

**Cause:** Keys had the depth limit of a source, but a project's directories add to that.

**Fix:** They have the limit of a stored tree.

**Test:** `test_deepest_key_is_read_and_deleted`.
