# Leads on updates, copies and hash lists

**Found by:** independent testers (models), cards, client and mixed. Those that were bugs have their own files.

| Lead | Result |
|---|---|
| `umount` is refused during the verdict's reread, after "The card can be removed" | The refusal loses nothing, and a card that is pulled then is [not marked](../erase-verdict/read-error-marks-card-as-changed.md) |
| With one of 7 nodes paused, an update takes 10 s longer | By reading, that is one timeout for all chunks, which are checked concurrently |
| The parity audit takes an unavailable neighbor for invalid parity | By reading, only after that chunk's timeout and a failed rebuild. The file is then saved again, which costs chunks but claims no unproved parity |
| `put Day/A001/ascmhl --verify` is refused | It is `not_checked`, since its generations list files outside that source |
| `put CARD/DCIM --copy-to CARD/bak` says that the card can be removed | By reading, the upload then names its absent copy, and the verdict still needs the network's copies. Source and copy on one drive are ordinary for a RAID |
| Few file descriptors abort `put` or `get` | With twelve limits from 6 to 40, `put --copy-to`, `put --update` and `get --mhl` gave the right bytes or an explicit error, and each repeated copy was verified |
| Hash lists with other encodings, line ends or white space | 18 forms each of a right and of a wrong list gave the result of the original. An empty list is `not_checked` |
