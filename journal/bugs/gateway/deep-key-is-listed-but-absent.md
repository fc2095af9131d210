# A listed key of over 256 names could be neither read nor deleted

**Found by:** an independent tester (a model), clients, by reading.

**Symptom:** GET gave `NoSuchKey`, and DELETE succeeded without effect.

**Cause:** Keys had the depth limit of a source, but a project's directories add to that.

**Fix:** They have the limit of a stored tree.

**Also:** Another tester (a model) found that a listed key of over 1,024 bytes was refused. That limit now applies only to writes.

**Tests:** `test_deepest_key_is_read_and_deleted`, `test_longest_key_is_read_and_deleted`.
