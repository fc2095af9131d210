# An interrupted `get` left an empty file on exFAT

**Found by:** an independent tester (a model), client.

**Symptom:** After Ctrl-C, a frame had its final name and 0 bytes.

**Cause:** A regression of the fix for overwriting on a share: it creates the name before the rename, and the process
exited between the two.

**Fix:** A local drive gets no reservation: the check and the rename run under a `flock` of the directory, so a kill is
harmless too. On a share without hard links, the exit waits for the renames that hold a reservation.

**Cost:** On such a share, or while another program keeps the directory locked, SIGKILL can still leave an empty file.

**Tests:** `tests/faults/client/test_interrupted_get_leaves_empty_file.py`, with SIGINT and SIGKILL.
On a share: `tests/faults/client/test_interrupted_get_on_share.py`.
