# Transient faults of a disk

## Problem

The store treated three temporary faults as permanent.

- It opened segments by path and took `ENOENT` for corruption. After a disk had been unmounted for 50 s,
  4 to 6 of 32 intact chunks stayed unlisted, also after a restart: the index, which was still open on
  the detached disk, had recorded their removal and a segment that was indexed to its end. The node also
  created `state/` below the empty mount point.
- Recovery skipped a record that it could not read, and advanced the indexed size past it.
- The scrubber started at a random address. Thirty daily runs of a thirtieth cover 1 - 1/e = 64%.

## Options

| For the unmounted disk | Result |
|---|---|
| Report `ENOENT` as an I/O error | A deleted segment would stay listed, and repair would count its chunks as copies. |
| Check the mount before each read | It leaves a race, and refuses reads that the detached disk can serve. |
| Address files as `/proc/self/fd/N/NAME` | No race, but every error message loses its path. |
| **Hold the directory open, and use `openat`** | Reads continue. Writes and the probe first compare the device and inode of the path with those of the descriptor, so the node withdraws as with any failed disk. |

Only the last was built; the others were rejected by reasoning. A single segment can also vanish and
return, as on a union of disks. Its chunks are unlisted as before, but the index now forgets the
segment's indexed size, so the next start scans it. Recovery uses the same idea: the indexed size stops at
the first read error. A permanently bad sector then costs one scan of at most 1,024 headers per start. A
second scan meets records that are already listed, and the old code would have erased each as the
duplicate of itself, so it skips those and the pending garbage.

The scrubber saves its cursor once a minute, with the time up to which its monthly schedule is done. A
cursor derived from the clock needs no state, but a node that is off every night would skip the same
ranges each month. While it is behind, it reads up to four times as fast, so six hours a day suffice.

## Results

| Test | Before | After |
|---|---|---|
| Reads while the directory is detached | fail, and unlist the chunk | succeed |
| Chunks listed after read errors in a rebuild and a clean restart | 0 of 2 | 2 of 2 |
| Corrupt chunks left of 120 after six runs of 5 minutes (simulated) | 15 | 0 |

A wrong guess in the test: replacing the segment by a directory does make `pread` fail, but it also fails
the listing of segments, and with it the start.
