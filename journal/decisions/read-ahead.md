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

## With the new transfer path

1 GiB at 400 Mbit/s, MTU 1,500, on quiet machines with 6 cores; at most 0.2% of the packets were late. The first three
rows ran alternately. `get` reached 87%.

| Version | Mount, clip | Mount, sequence | rclone, clip |
|---|---|---|---|
| unchanged | 77.3, 83.5, 80.6 | 83.0, 82.4, 82.9 | 81.5, 79.9, 72.1 |
| fair windows; a stream ends at another's first piece | 80.3, 82.0, 80.5 | 82.9, 82.5, 84.0 | 78.8, 79.8, 81.0 |
| and a window of 32 times what was read | 83.4, 82.8, 82.6 | 83.2, 82.9, 83.8 | 77.4, 82.7, 81.7 |
| and an ended stream yields its share | 83.4 | 86.1 | 73.2, 74.2, 75.5, 76.1 |
| **8 times again; a stream ends after a shared piece** | 86.5, 85.7, 86.9 | | 78.2, 87.2, 88.8 |
| unchanged, alternately with that | | | 70.7, 73.0, 80.6 |

- rclone's loss was waste, not the stalls guessed above: the link was full, and carried 1,233 MB for 1,062. Each stream
  read ahead into the next range, whose start another stream had already read and released.
- The first fix passed its test and gained nothing. The test's ranges met between pieces. Where they meet inside one, its
  read restarts the read-ahead. With that mended, a run carried 1,072 MB.
- The run at 78.2% has no log. By reading, a stream that gets far ahead in the first seconds still passes its end.
- The mount carries about 378 Mbit/s from 3 s on for the clip, and from 2 s on for the sequence; `get` from 1.5 s on.
  Before that ffmpeg reads the list, a header, an index and the first frame in turn.
- Faster growth gains at most 2 points, and failed the tests of a seek (5.5 s) and of waste. A larger first window was not
  tried, since each thumbnail would fetch it.
- The chosen version also has later changes of the transfer path, to which the mount's gain probably belongs.

## Large directories

| 100,000 files | Before | After |
|---|---|---|
| `ls -l`, with attributes in the listing (`readdirplus`) | 37 s | 2.7 s |
| ZIP, with zlib's CRC on the loop instead of Boost's on a worker thread | 24 s | 7.5 s |

Every ZIP member uses the ZIP64 fields, so that small tests cover the only code path. An archive of
4.3 GiB passed Python's `zipfile`, and `unzip` read its member beyond 4 GiB.
