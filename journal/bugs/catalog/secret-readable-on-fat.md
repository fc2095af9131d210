# A home on FAT exposed its secret

**Found by:** a review of the project's records (a model).

**Symptom:** Every local user could read `secret.key`.

**Cause:** FAT and exFAT ignore a file's mode.

**Fix:** On Linux and macOS, `init` refuses to create a secret where a private file turns out readable by all.

**Cost:** Such a drive needs the mount option `umask=077`.

**Tests:** `test_init_refuses_drive_without_private_files` in `tests/system/test_client_account.py`.

The test fails without the check: `init` succeeds.
