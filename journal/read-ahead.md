# Read-ahead across files

## Problem

A chunk takes about a second to arrive, so only read-ahead fills a link. The gateway's ended with each
response, and the kernel's is 128 KiB. A camera splits a clip into files, and a DNG sequence has a file of
a few chunks per frame, so a window per file drains at every boundary.

## Design

A stream holds the pieces around one reader's position, and continues in the directory's next file with
the same extension. Its window is 2 MiB plus eight times what was read, up to 224 MiB. A read that no
stream expects is a seek, and cancels the prefetches for which nobody waits. A read far ahead moves a stream
only at the start of a file, because ffmpeg reads a MOV's index at its end and then returns.

## Runs

`make bench-playback`, one run each on a machine with 6 cores; clip / sequence, in percent of the link. The
client's transfer code also changed between the two versions, which `get` shows, so no difference below
5 points is attributable.

| Reader | Version | 100 Mbit/s, 512 MiB | 400 Mbit/s, 1 GiB |
|---|---|---|---|
| `get` | first | 90.2 / 88.8 | 87.8 / 83.8 |
| `get` | second | | 84.2 / |
| mount | first | 88.6 / 89.6 | 66.9 / 75.6 |
| mount | second: prefetches a clip's last MiB; a read of the piece after the window is no seek | 84.4 / 87.0 | 75.0 / 81.4 |
| rclone by WebDAV | first: a window per response | / 84.3 | 84.7 / 51.0 |
| rclone by WebDAV | second: the mount's streams | | 69.1 / 78.5 |
| ZIP | a fixed window over the whole tree | 88.4 / 89.1 | 83.9 / 78.3 |

- With parts larger than the window, the read of each index was a seek that cancelled the whole pipeline.
  The mount's gap to `get` on the clip fell from 7.5 s to 3.1 s with the prefetched tail.
- A unit test that counts fetched bytes showed a reader overtaking the prefetcher, and being taken for a seek.
- Sharing the streams with the gateway gains 27 points for a sequence, and cost 16 for rclone's four
  parallel parts. The cause was not isolated; a late chunk stalls one of four streams whose windows are a
  quarter each. It was kept, because a file manager reads a sequence one file at a time.
- The first runs ended with "the shaper was saturated" (23 to 25% late packets). That count included the
  unshaped upload before the reads, so the benchmark now reports the reads alone. The second runs were
  stopped before that line.
- The loss is a fixed 4 to 8 s, not a share. With 2 GiB at 400 Mbit/s and an MTU of 9,000, on a loaded
  machine with 32 cores, the second mount reached 91.4 and 92.4 / 90.2 and 89.3, with 0.3% late packets.
  The same input at 100 Mbit/s and an MTU of 1,500 was stopped after 5 minutes, upload included, without a result.

## Large directories

| 100,000 files | Before | After |
|---|---|---|
| `ls -l`, with attributes in the listing (`readdirplus`) | 37 s | 2.7 s |
| ZIP, with zlib's CRC on the loop instead of Boost's on a worker thread | 24 s | 7.5 s |

Every ZIP member uses the ZIP64 fields, so that small tests cover the only code path. An archive of
4.3 GiB passed Python's `zipfile`, and `unzip` read its member beyond 4 GiB.
