# `init` dropped bytes of a path that is not UTF-8

**Found by:** an independent tester (a model), review.

**Symptom:** The configuration named another directory than the one with the identity.

**Cause:** TOML cannot hold such bytes, and its writer omits them.

**Fix:** `init` refuses the path before it uses the invitation.

**Tests:** `test_init_refuses_a_path_that_is_not_utf8` in `tests/system/test_node_directory.py`.
