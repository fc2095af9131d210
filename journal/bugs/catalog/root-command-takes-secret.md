# A command under `sudo` made the secret and the kit root's

**Found by:** an independent tester (a model), rotation.

**Symptom:** After a new network file and one `put` by root in a user's home, the user's commands failed with `io_error`
(a regression of `bug-kit-keeps-old-network-file.md`).

**Cause:** The update of the kit's network file replaced both files.

**Fix:** It writes only the kit, and only if the effective user owns it.

**Tests:** `tests/faults/client/test_root_command_leaves_secret_readable.py`.
