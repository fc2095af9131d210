# Two wrong answers of `get`

## Success after a write error that another program received

A user who cannot read the device behind ntfs-3g or exfat-fuse has no evidence either way (`bug-get-misses-shared-write-error.md`).
That is "not checked", and was reported as success.

**Options:** The error counter in sysfs exists only for SCSI devices. A refusal before the download would make the usual desktop
mount of NTFS unusable. **Chosen:** `get` writes everything, and ends with `not_checked`. After a remount, which empties the device's
cache, the same command with `--trust-cache` compares every file.

**Cost:** A script that fetches to such a drive needs `--trust-cache`, or access to the device.

**Tests:** `test_get_detects_shared_write_error`, `test_get_reports_unreadable_device_as_not_checked`.

## `already_exists` after a kill between the last step and the report

Removing the staging area after the report would only move the interval, and a single file has none. **Chosen:** `get` is idempotent.
If the output has exactly the selected names and sizes, it is compared as with `--update`. Any other output is refused untouched, as before.

**Cost:** An output with the right names and sizes but other content fails only after it was read, and keeps a staging directory.

**Tests:** `test_get_killed_after_last_file_resumes`, `test_repeated_get_confirms_only_an_equal_output`.
