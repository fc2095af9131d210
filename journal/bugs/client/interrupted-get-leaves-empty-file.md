# An interrupted `get` left an empty file on exFAT

**Found by:** an independent tester (a model), client.

**Symptom:** After Ctrl-C, a frame had its final name and 0 bytes.

**Cause:** A regression of the fix for overwriting on a share: it creates the name before the rename, and the process
exited between the two.

**Fix:** A local drive gets no reservation: the check and the rename run under a `flock` of the directory, so a kill is
harmless too. On a share without hard links, the exit waits for the renames that hold a reservation.

**Cost:** On such a share, or while another program keeps the directory locked, SIGKILL can still leave an empty file.

That has no fix which also never overwrites. The only exclusive operation of such a share is the creation of an
empty entry, so the final name is either taken that way, or replaced by a rename after a check that another computer
can overtake. A lock file under another name excludes no other program, and must be broken after a timeout, when its
holder may only be paused. The staging directory marks the output as unfinished, and the repeated `get` replaces the
empty file on any share. `test_killed_get_leaves_no_empty_file_on_share` shows both, and is expected to fail.

**Tests:** `tests/faults/client/test_interrupted_get_leaves_no_empty_file.py`, with SIGINT and SIGKILL.
On a share: `tests/faults/client/test_interrupted_get_leaves_no_empty_file_on_share.py`.
