# Uploading from a copy, with a verdict about the card

## The problem

An 80 GB card stayed in its reader for 10 hours at 20 Mbit/s. Copying by hand and running `put` on the copy frees it, but then SAFE TO ERASE only says that
the upload equals the copy.

## Options

Only the last was built; the others fail on a case, not on a number.

| Option | Against it |
|---|---|
| Scan and upload the copy as an ordinary source | The copy has a new `ascmhl`, and on exFAT other modes and times. So the link differs from the card's, `verify --source CARD` fails, and the extra small files shift the packs that a `put` of the card has paid for |
| The same, and check the copy's MHL generation in the verdict | Without `--verify`, a damaged copy is saved in silence. Another copy at that path brings its own valid generation |
| Keep each file's hash in the home | The writer reads a file's tail long after its other pieces, so damage shows only after it is paid for, and cannot be read from another copy instead |
| **Keep the listing and a checksum per MiB** | 8 bytes per MiB, and XXH3 on each read. Any location may then supply any MiB, which removed all need to identify a copy |

## Smaller decisions

- **`DIR/NAME` has another card.** Cameras give every card one label, so a number is tempting. But the command that resumes card 1 would then offload card 2 and print SAFE TO ERASE.
  The command refuses. A queued job, which names its card, takes `NAME (2)`.
- **A finished record is not used by path.** The next card may have failed to mount, and would get the previous one's verdict.
- **A copy that fails midway stops nothing else,** because the footage is safer with the other copies and the upload. The command fails, and gives no verdict.
  A copy that cannot start refuses the source at once, while the user is still there.
- **A resumed copy keeps staged files by their size alone.** The reread decides, and a second attempt replaces what differs. So there is no journal and no sync per file.
- **`DIR` is created only if its parent exists,** and not on a known mount point. Otherwise an unplugged drive fills the system disk.

## Speed

`tools/bench_copy.py` with 4 files of 256 MiB, on two loop devices limited to 300 MB/s, alternately on 4 cores of a loaded machine. The devices allow 7.2 s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `cp -a`, `sync`, and both uncached reads at once | 14.4 s | 12.8 s | 18.9 s |
| `put --copy-to`, until the card can be removed | 8.2 s | 8.7 s | 12.8 s |

Later, on shared cores at a load average of 80 to 400, as the ratio of `put` to the standard tools in three alternating runs:

| Files | Ratios | `put` |
|---|---|---|
| 4 of 256 MiB | 0.53, 0.46, 1.00 | 8.9 to 12.6 s |
| 200 of 4 MB | 0.63, 0.77, 0.75 | 8.5 to 10.3 s |
| 4,000 of 100 kB | 0.41, 0.45, 0.50 | 4.2 to 5.3 s |

More than one copy was not timed.

## What the first version got wrong

An independent tester (a model) and the daemon's seeded test found these, besides [the trust in an earlier record](../bugs/erase-verdict/jobs-trust-an-earlier-record.md):

- The staging directory was named for the copy's final name. A waiting job whose number changed left a hidden copy of the card behind.
- Checking for the drive and then creating `DIR` by path was a race, in which the copy landed below the mount point. `DIR` is now created through a handle that precedes the check.
- A card's fingerprint had its modes, which on exFAT come from the mount options. A remounted card counted as changed.
- exfat-fuse answers an invalid name with ENOENT, which looked like an absent drive, and it merged `d/` with `D/`. Names are now checked first.

**Tests:** `src/sdk/local_copy_test.cpp`, `tests/system/test_client_offload.py`.

## A card that was rewritten

A card is recognized by content: a clip under its name, under another name with its size and time, or by the first two MiB of the 64 largest files. Once no such bytes remain, as after a format,
it equals the next card of the same camera, which may have the same label and volume id. So the copied card keeps its verdict, but [its path gets none](../bugs/erase-verdict/verdict-names-path-with-other-footage.md).
