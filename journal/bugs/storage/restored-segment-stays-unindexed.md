# A segment that got its size before its content stayed unindexed

**Found by** an independent tester (a model), storage. The fix of [lost-segment-stays-listed](lost-segment-stays-listed.md) caused it.

**Symptom.** After a restore by a program that sets the file's size first, a node omitted 18 of 28 last copies, also after a restart, and `leave` succeeded.

**Cause.** A scan was final: what it skipped as a hole or as damage was never read again. The same held for a record that a read had
unlisted. Also, `leave` could give its verdict in the 10 s before the node noticed a restored file.

**Fix.** The store compares each segment's data, without its holes, with the total size of its indexed records, and scans it if there is
more. It does so at each start, when the file or that total changes, with backoff otherwise, and before each check of a leaving node.
Saving each file's modification time was rejected: `cp -p` restores it, and a disk that returns wrong bytes for a while does not change it.

**Cost.** A segment with lasting damage has its headers read at each start, after each change, and at doubling intervals. No format changes.
With blocks of over 4 KiB (ZFS), an erasure leaves zeros beside its hole, which needed
[another fix](restored-records-on-zfs.md).

**Tests.** `src/storage/restore_test.cpp`; `test_restored_segment_is_indexed.py` and `test_leave_covers_just_restored_segment.py` in `tests/faults/storage`.
