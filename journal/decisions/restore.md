# Writing a fetched tree

## Problem

`get` must be durable before it succeeds, leave no partial file under a final name, resume after a
crash, and restore thousands of small files about as fast as one large file. All figures are from
`archive_benchmark` on ext4, on one 32-core machine that other jobs loaded heavily.

## Resuming without a journal

A log of finished pieces would need its own syncs, ordered after the data. Instead the manifest
verifies the partial file: encrypting a local piece under its key must give the chunk's address.
That costs one read and one hash per piece, trusts nothing, and survives any crash. The same test
lets `verify --source` rebuild chunks from the card, so that its challenges need no download.

## Syncing

A card of 5,000 files, 952 MiB, alternating runs:

| Durability | Seconds | CPU seconds |
|---|---|---|
| **One `syncfs` per 2 s batch, then the renames** | **2.42, 1.94, 2.48** | 2.0, 1.7, 2.8 |
| `fsync` per file on 6 threads (directories not even synced) | 3.12, 4.22, 3.07 | 4.3, 5.1, 3.4 |

`syncfs` also waits for other programs' dirty data. The worst run, at a load average above 600, took
29.9 s. A single file is synced with `fsync`, and full pieces start their writeback at once.

## Threads on one file

Pieces arrive out of order, and at first each was written by any free thread. For 1 GiB that took
6.2 and 19.1 CPU seconds, three to ten times the card's 1.8 and 3.1. The likely cause is that
buffered writes to one inode take an exclusive lock on which the other threads spin; I did not
profile it. With one writer per file, the same restore took 1.2 to 3.4 CPU seconds in five runs.

## Other file systems

`renameat2(RENAME_NOREPLACE)` fails with `EINVAL` on NFS and many FUSE file systems, which is where
editors keep footage. The kernel checks for an existing name before it asks the file system, so a
plain rename follows. Checked on exFAT through FUSE; NFS was not available.

The batched `syncfs` turned out not to be durable there; see [library assumptions](../measurements/library-assumptions.md).

For the same users, the test for a changed source omits the inode number, which FAT does not keep.
