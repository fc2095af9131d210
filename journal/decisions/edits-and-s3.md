# Mutable keys on immutable, paid chunks

Each chunk is paid whatever its size. The goal was 10,000 objects of 4 KiB, 64 at once, in under 1,000 chunks. That is 157 commits
of at least four chunks each: a pack, its parity, a manifest chunk and its mirror. So the bound is 628, and one more manifest chunk per commit would use nearly all of the margin.
Only the chosen options were built; the other figures are calculated.

## The directory

| Option | Chunks |
|---|---|
| Rewrite the directory, as `put --into` does. Each full block of about 750 entries ends a chunk | about 2,600 |
| Keep the unchanged blocks of that size. Sorted keys touch one, but 64 random keys touch all | the same for hashes as names, as restic has them |
| A log of changes beside the tree | 628, but a new format, which 0.3.0, `get` and shared links could not read |
| **Blocks of 17 to 34 entries that split in half** | **634, measured with random keys** |

The cost is locality: a listing reads the small manifest chunks of many commits, four at a time. The endpoint therefore caches manifest chunks by size, and adds those that it writes.
Blocks are not merged after deletions unless one commit touches neighbors.

## The batch

A commit that starts with the first request splits 64 synchronous writers into two alternating batches, which would cost 1,250 chunks. A fixed delay slows a single writer.
So a batch waits while requests keep arriving, and waits longer while it is smaller than the previous one.

## Parts

| Option | Verdict |
|---|---|
| Each part is an upload, and `Complete` joins them | An 8 MiB part would cost 11 chunks, and a part that is no multiple of 1 MiB cannot be joined, since pieces are aligned |
| Upload at `Complete` | The spool must hold 80 GB, and the link idles until then |
| Stream the prefix, and delete saved parts | `Complete` may omit a part, and a part may be replaced. Every later byte then moves, and is gone |
| **Stream the prefix, and replace a saved part by references to its chunks** | The same chunks as `put`. A changed list and a restart are one case: start again, and read those parts back |

A restart near the end of a large object therefore downloads it once more. `put` avoids that with its records of saved stripes, which need the file's size in advance.

## Undo

Listing the previous link again would drop the cards that others have added since. So the catalog record names the edit, and `undo` applies its inverse.

Before edits, a project's later link always had all content of an earlier one. Two decisions relied on that. The erase verdict accepted any link that a listed one had replaced,
and a repeated `put` listed nothing if its link had a successor. After `rm`, both would have called a card safe that no name leads to. Both now follow the edits.
**Release 0.3.0 does not**, although the earlier link, which `ls --replaced` lists, still has the card.
