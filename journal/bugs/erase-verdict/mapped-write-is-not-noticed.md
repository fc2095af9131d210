# A store through a mapping was not noticed

**Found by:** an independent tester (a model), client.

**Symptom:** `put` succeeded with an upload that differed from its file.

**Cause:** Linux updates the times only at the first store to a clean page, macOS when it writes the page, and Windows
possibly never.

**Fix:** Before and after the upload, `put` starts the write-back of each file on Linux, calls `msync` on macOS, and
looks for a writer on Windows. It keeps a checksum of each range that it reads. Where the times prove nothing, it reads
the ranges again: on tmpfs, ramfs and overlays, and on Windows if there was a writer.

**First attempt:** The write-back alone. Pages of tmpfs never become clean, and the call does not reach the layers of an
overlay.

**Cost:** 24 bytes for each piece, one more open of each file, and that second read.

**Limit:** The calls on macOS and Windows rest on their documentation. On Windows, only `--verify` finds a mapping that
is both created and closed during the upload, if the system leaves the times unchanged.

**Tests:** `tests/faults/client/test_put_detects_mapped_write.py`.
