# The kit's copy went to an unmounted drive

**Found by:** an independent tester (a model), client.

**Symptom:** `key rotate --kit-copy` wrote the new kit into an empty mount point, which the drive with the old kit then
covered.

**Cause:** It only checked that the path is outside the home.

**Fix:** It refuses a path at or below a designated mount point without its drive.

**Tests:** `tests/faults/client/test_kit_copy_refuses_unmounted_drive.py`.
