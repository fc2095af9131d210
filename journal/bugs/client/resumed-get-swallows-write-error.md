# A resumed `get` discarded a write error

**Found by:** an independent tester (a model), client.

**Symptom:** After one EIO, a resumed `get` exited with 0 and 1 MiB of wrong bytes.

**Cause:** Evicting pages consumed the write-back error, and its result was ignored. The final sync used a new
descriptor, to which Linux reports no error that was already seen.

**Fix:** A partial file stays open from its first write to its sync. An existing file is evicted once and whole, and the
result is checked. An overlay is now synced file by file, since by reading its `syncfs` does not report failed writes. A
pass over the other ignored results found `fstatfs` before a verdict, `fstat` in `set_mode`, and two queries for reparse
points on Windows.

**Cost:** Up to 512 open files, or a sixteenth of the limit. Many small files are slower on an overlay.

**Tests:** `tests/faults/client/test_resumed_get_reports_write_error.py`.
