# Two `get`s on a share overwrote each other

**Found by:** a review of the project's records (a model).

**Symptom:** Both exited with 0, and one file remained.

**Cause:** Without an exclusive rename, the check and the rename were two steps.

**Fix:** A hard link takes the name. Without hard links, `O_EXCL` reserves it before the rename.

**Cost:** A kill between the reservation and the rename leaves an empty file. A resumed `get` on FUSE replaces it if the
complete partial file is still there.

**Tests:** `tests/faults/client/test_get_overwrites_nothing_on_share.py`.
