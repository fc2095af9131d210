# Segment files or a file per chunk

A node must sign a receipt only for a durable chunk, hold about 700,000 chunks in a few MiB of
memory, return disk space when it deletes, and compare ranges with its neighbors cheaply. The client
waits for three of these writes per chunk, and seven nodes spend CPU on each.

All figures are from one shared, loaded machine (32 cores, load average 11 to 23, ext4 on a virtual
disk): 1 MiB chunks, three alternating runs of `store_benchmark throughput`, lowest to highest. The
noise is large, so only differences of about 2x mean anything.

## Layout

| | Concurrency | Puts/s | CPU per put, ms | First gets/s | Repeated gets/s | Removals/s |
|---|---|---|---|---|---|---|
| File per chunk | 1 | 137-146 | 5.3-5.9 | 780-985 | 781-911 | 923-1,317 |
| | 16 | 371-440 | 5.3-6.6 | 4,115-4,358 | 4,167-4,367 | 1,887-2,137 |
| **Segments** | 1 | 617-898 | 0.49-0.73 | 335-528 | 624-788 | 668-865 |
| | 16 | 754-1,040 | 0.37-0.49 | 1,135-1,309 | 3,123-3,503 | 600-859 |

A file per chunk needs two syncs and a rename, and it was measured without the index that range
summaries would need on top. Segments put 2 to 5 times faster at a tenth of the CPU. They lose on
removal, which syncs both the index and the hole, and on the first read, which comes from the disk
because a direct write leaves nothing in the page cache. A real node rarely has a chunk in its cache
when it is first read, days later, so that advantage of files is mostly an artifact of benchmarks.
The file design remains in the benchmark as `--design files`.

## What each choice gains by itself

The same store with one line changed, at a higher load:

| Writes | Puts/s, 1 / 16 writers | CPU per put in ms, 1 / 16 writers | First gets/s, 16 readers |
|---|---|---|---|
| Buffered | 213-318 / 215-372 | 2.1-3.4 / 1.7-3.9 | 2,661-4,543 |
| **O_DIRECT** | 506-571 / 541-1,000 | 0.70-0.82 / 0.44-0.64 | 1,006-1,189 |
| O_DIRECT, 80 MiB preallocated | 572-695 / 525-859 | 0.60-0.78 / 0.40-0.58 | 713-1,522 |

So most of the CPU gain is O_DIRECT, not the layout. Preallocation was expected to matter as well,
and did not: its ranges overlap those without it. The likely reason, not measured, is that ext4 must
still journal the conversion of an unwritten extent. Without it, 50 nodes on one disk reserve
nothing, and a segment's size says where its last write ended, which recovery relies on.

The payload is copied once into an aligned buffer. Writing it in place would need aligned receive
buffers in the transport and a whole block for each header; this was not built.

## One sync per put

The index commits without a sync, and stores how far each segment is indexed in the same
transaction. Recovery scans from there. Three problems shaped the format:

- **Which records can be torn?** Hashing a whole segment after a lost index would read the whole
  disk. Only one batch of at most 8 MiB is ever unsynced, so only the last 8 MiB need their hashes.
- **A scan that resumes after damage reads payload bytes as headers**, and clients choose those
  bytes. The checksum therefore covers the segment's random id and the record's offset.
- **Removal.** Tombstone records would need compaction and an order among segments. A hole is its
  own tombstone. Punching first leaves, after a crash, an index that claims a chunk the node lacks;
  updating the index first leaks the space. So the row moves to a `garbage` table durably, and the
  hole follows. Only when the disk is too full for that transaction does the hole go first.

## Range summaries

A node's chunks lie in about 100 narrow prefix ranges, so fixed buckets on the leading bits would put
thousands of chunks in a few buckets and none in the rest. The trie splits a leaf above 256 chunks,
and is only a cache: a change clears the summaries on one path, and the next query lists that leaf
again. It needs no subtraction, no format, and no rollback when a transaction fails.

| 700,000 chunks, one run each, index in the page cache | |
|---|---|
| Open after SIGKILL, with integrity check and trie | 0.59 s |
| Added peak memory | 3.1 MiB |
| 100 summaries of 5,500 chunks each | 0.8 ms |
| 100 summaries below leaf level | 2.0 ms |
| Rebuild after the index is deleted | 33 s, 5.8 MiB |

The rebuild inserts random keys through a 1 MiB page cache. It was left as it is, because only a
lost or corrupt index causes it, never a crash.

## Phantom copies after a full disk

The `disk-faults` scenario found a node that listed a chunk it did not have, with 44 such records in
its log. On a full disk, removal punched the record first to make space for the index. The scenario's
disk stays full whatever is freed, as it would if another program took the space, so the index never
changed, and each further removal punched another record. The copies were surplus then. When the node
took its position back, they matched its co-holders' fingerprints and were never fetched.

Removal now punches at most about 1 MiB ahead of the index, and the periodic capacity refresh unlists
those records. The list is in memory, since nothing can be written: after a crash in that state, those
few records stay listed until a read or the scrubber finds them.

## A tiny chunk on a full disk

The system test of a full disk timed out once. The first surplus chunk was a manifest of 4 KiB, whose
erasure freed too little for the index to change. The reclaimer took that failure for a chunk that its
group had not yet taken over, and waited 10 minutes before it released another position, although only
a further deletion could help. A removal that fails for lack of space no longer delays a release. A
reserve file for the index was the alternative; another program can take that space as soon as it is freed.
