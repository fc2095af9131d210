# The editor's cache, pins, and projects by name

## The problem

A remount fetched everything again, nothing played without a network, and a mounted name kept the link that it had at the start.

## What keeps the state

Only the last option was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| Plaintext files, as in rclone's VFS cache | A lost laptop or shared drive has the footage, and damage cannot be detected without encrypting it again |
| The node's segment store | One process only, a recovery at each start, and compaction for a workload that deletes all the time |
| Chunk files with an SQLite index | A second state that can be damaged or disagree, and a transaction for each hit |
| **Chunk files alone, with sampled LRU and a usage hint per shard** | Eviction is approximate |

A single usage counter would stay too high for ever once a user deletes files. With one per shard, each eviction's listing corrects it.

**A wrong first layout.** Pinned files first differed only by their extension. With a cache that pins nearly fill, each write then listed all of them to find one victim:
half a million for 500 GB. Tests with small caches passed; reading the code found it. They now have directories of their own.

A fetch waits for its write. Dropping writes under load would be faster on a slow disk, but the second playback would then fetch again.

## Pins and later versions

The first idea was to pin the manifest along the clip's path. That fails in the commonest case: the editor pins day 1, offloads day 2 from the same home, and leaves.
The home's catalog then names a root that the cache never saw. Falling back only if that root is absent fails too, because a mount caches a new root without the directories below it.
And a `mv` changes the path. So a pin has all directories of its upload, and a version replaces the pinned one only if a node, not the cache, supplies its root.

Inode numbers were hashes of paths. After `rm` and `mv`, another file at that path would have got the old one's pages and read-ahead, so a file's number now covers its content.

The catalog is polled every 8 s. A long poll would be prompter, but would hold a request slot of the ledger for each editor.

## Names in the gateway

A link in a URL is its own key, but a name is not. Serving names wherever the gateway listens would have opened existing gateways' whole accounts with an upgrade.
They are on for loopback only. A directory's redirect used to be built from the link, which would have turned a name into a key that cannot be revoked.

## Figures

`cmp` of a 256 MiB file through a mount, from five nodes on loopback, with the cache on ext4. The machine had a load of about 300 on 32 cores, so the times are only hints. Three alternating runs:

| Cache | Seconds | CPU seconds of the mount | Fetched |
|---|---|---|---|
| off | 1.73, 1.41, 1.78 | 1.03, 0.82, 1.15 | all |
| empty | 2.46, 2.61, 1.59 | 1.52, 1.54, 1.07 | all |
| 32 MiB, evicting | 1.59, 1.22, 1.98 | 1.07, 0.89, 1.69 | all |
| filled by an earlier mount | 0.93, 1.38, 0.79 | 0.53, 0.69, 0.43 | 0 bytes |

`pin` of that file took 1.67, 1.44 and 1.57 s, and `get` 3.17, 1.07 and 1.38 s. `pin` of 5,120 files of 4 KiB took 0.38 s.
`make bench-playback` now empties the cache between readers; it has not run since.
