# `get` missed a write error that another program received

**Found by:** a review of a related fix (a model).

**Symptom:** On exfat-fuse and ntfs-3g, `get` succeeded after a failed write if another program synced a file on that
drive first.

**Cause:** The kernel reports a failed write once to each handle of the device. The driver has one handle, and passes
the report on to one caller.

**Fix:** `get` opens the device before its first write, and syncs that handle after each sync of a file.

**Why the rest has no fix:** A user who may not read the device has only the driver's answers. The driver has forgotten
the error, and reads the unwritten bytes from the device's page cache, which that user cannot evict. Refusing such
drives would refuse the usual way in which desktops mount NTFS. The erase verdict is denied there.

**Tests:** `test_get_detects_shared_write_error`; without access to the device it is expected to fail.
