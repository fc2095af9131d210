# Reading the card, not a cache

## Problem

`SAFE TO ERASE` claims that the bytes on the card were compared with the upload. Release 0.1.0 dropped
each file's pages with `POSIX_FADV_DONTNEED` and read it again. A byte that was changed on the device
still passed on ntfs-3g, and on ext4 while another process mapped the file.

## Options

Each file system was mounted from a loop device, a file was written and read, and bytes were then
changed in the image below the device. The table says whether the next read saw the change.

| Method | ext4 | ext4, file mapped | ntfs-3g, exfat-fuse |
|---|---|---|---|
| `POSIX_FADV_DONTNEED` on the file | yes | no | no |
| That, and `O_DIRECT` | yes | yes | no |
| Those, and `POSIX_FADV_DONTNEED` on the block device | yes | yes | yes |

The wrong guess was that `O_DIRECT` would settle it. It does reach the FUSE driver, but the driver is a
process that reads `/dev/sdX` through the page cache, so there is a second cache. exfat-fuse, which the
fault report had not named, behaves in the same way.

## Decision

All three. The client finds the driver's device in `/proc/self/mountinfo` and evicts it once per file
system. That needs read access to the device, which a desktop user lacks, and then the verdict is denied
with the remedy. A warning would have been friendlier, but the verdict would then claim a comparison that
did not happen. The eviction of the file stays beside `O_DIRECT`, because some file systems accept the
flag and buffer anyway.

The cost is the loss of read-ahead. Median seconds of `verify --source` in three alternating runs on one
idle machine, with the range:

| Source | Before | After |
|---|---|---|
| 2 GiB file | 2.9 (2.8-3.1) | 2.5 (2.4-4.8) |
| 5,243 files of 200 kB | 3.0 (2.4-3.7) | 3.6 (3.1-4.2) |
| 20,000 files of 1.5 kB | 1.4 (1.3-1.9) | 1.4 (1.3-1.9) |

## The same question in `get`

[restore.md](restore.md) covers partial files. A resumed `get` accepted a finished file by size and time. That failed both ways: it accepted zeros after
a power loss, and refused its own file on a drive that clamps 1970 to 1980. It now compares content.

A whole piece can be checked by encrypting it and hashing the result. A piece in a shared chunk cannot,
because only the chunk has an address. The options:

| Option | Cost of resuming a tree of small files |
|---|---|
| Fetch the shared chunks again | the whole download |
| Trust the change time | none, but zeros after a power loss have a plausible one too |
| Record a hash of each short piece in the staging directory | none; a lost record costs one fetch |

The last one needs no sync, since a record can only spare a fetch. Its first version hashed the content
with SHA-256, which raised the user CPU time of fetching the 5,243 files from 2.2 to 3.1 s. It guards
against accidents only, so it now uses a 64-bit hash.

The test for the clamped time passed on the old code at first: exfat-fuse remembers the time that it
was given until it is unmounted.
