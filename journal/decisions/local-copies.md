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

**Tests:** `src/sdk/local_copy_test.cpp`, `tests/system/test_client_offload.py`.
