# Copies, downloads and pins went below the mount point of an absent drive

**Found by:** an independent tester (a model), drives, connectors, review and queue.

**Symptom:** With any entry in the bare mount point, `--copy-to` verified a copy on the system disk. `get` and `pin` had no check.
A daemon missed new lines of `fstab`. A mount point of mode 0 did not count as an absent card.

**Cause:** Each writer had its own check, or none. That of the copies required an empty directory, and looked at two levels. The
configuration was read once per process.

**Fix:** `MountPointLog::check_drive_present` serves the sources, the copies, `get`, the cache, the spool and the kit. It examines
every ancestor up to the nearest mount. A recorded or configured mount point counts whatever it contains. The configuration is
read for each scan or check.

A job also waits, instead of failing, while its path has a card with an entry that this user may not read
(`test_job_waits_beside_unreadable_card.py`).

**Cost:** A former mount point that is now an ordinary directory is refused until the file that the error names is deleted.

**Considered:** The units of `/usr/lib/systemd` count only while their directory is empty, because `tmp.mount` is often there but
disabled.

**Tests:** `tests/faults/client/test_copy_refuses_absent_drive_with_stray_entry.py`,
`tests/faults/client/test_daemon_reads_current_fstab.py`,
`tests/faults/client/test_mount_point_with_mode_0_counts_as_absent_card.py`, `test_pin_writes_nothing_below_empty_mount_point.py`;
`CopiedCardTest.NothingIsWrittenBelowTheMountPointOfAnAbsentDrive`.
