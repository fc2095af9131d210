# A start that reads no rows, and a rebuild that reads no headers

## The problem

Release 0.3.0 read its whole index at each start: for SQLite's integrity check, the row checksums, the Bloom filter, the summary trie and the search for
records in holes. Random insertions scatter the pages, so each costs a seek. It also read the extents of every segment. A rebuild read every record's header.
The goals, at 100 requests a second: a start in 30 s at 2.4 and at 16 TB, and a rebuild of 2.4 TB in 10 minutes.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Verdict |
|---|---|
| A log-structured merge tree, such as LevelDB | A scan is sequential, but 1 GB of rows still costs most of the 30 s in CPU on a board. Opening it needs writes, so not on a full disk, and all of the index's fault handling would be new |
| A summary file, written at a clean stop | No help after a power loss |
| A memory table before SQLite, with the segment's tail as its log | After a crash, a lost segment's last records would be unknown to `leave` |
| Pages of 64 KiB | A quarter of the seeks of 16 KiB, but 192 KiB of log for each put, and a small listing reads far more than it needs |
| **Summaries in the rows' own transaction, and pages of 16 KiB** | Chosen |

- **Verification moved from the start to the first use.** Dropping it would have let `leave` pass a chunk that a flipped bit hides. Each leaf of the trie has a checksum, so it can be verified alone.
- **Segments are skipped by change time.** `st_blocks` was the first idea, but it includes extent blocks, so it cannot show one missing small record.
- `segment_summaries` stores unlisted bytes, not listed ones, so that a put does not write a fourth page.
- **Tables are files of their own.** A trailer would change the segment format, and could not be added to old segments without appending to them.
  Holes alone do not show removals after a copy without `--sparse`, or on ZFS, hence the tombstones. A table is never final: data that it does not account for still causes a scan.
- **Old segments get tables from the verification pass,** which reads all rows anyway. Scanning their headers would take the same 6.7 hours of seeks as a rebuild. By calculation the backfill takes 3 hours for 700,000 chunks and 32 for 2.4 million.
- **A rebuild sorts externally.** Insertion in segment order would write one page for each row.

## Results

`tools/bench_cold_start.py`: real programs on one loaded machine, ext4 on a loop device with a cold cache, one run each unless a range is given. A start is counted from
SIGKILL, just after an upload, until the node is active among two unchanged siblings. The rows are synthetic and inserted in random order; each segment has its own inode and extent block.
Times are requests divided by 100, not measured on a hard disk. Memory was not limited: a start reads 31 MiB at most.

| Chunks | 0.3.0: reads, MiB, CPU | Now: reads, MiB, CPU | Peak RSS, MiB | Now, with all slots stale |
|---|---|---|---|---|
| 1.6 million | 22,762, 116, 6.4 s | 253-262, 8-13, 0.15 s | 22 to 27 | 1,531 reads |
| 2.4 million | 33,781, 173, 8.5 s | 305-325, 9-12, 0.2 s | 23 to 28 | 2,245 |
| 16 million | 222,123, 1,147, 56 s | 1,318-1,662, 31, 0.8-1.1 s | 36 to 40 | 14,061 |

The last column is a start after many siblings have changed. It was 7,934 at 2.4 million before the sequential prefetch. That needs twice the index's size in memory, so 16 million chunks
on a board with 1 GB would take about 53,000 reads by extrapolation, 9 minutes, before the node attests. It serves reads meanwhile.

| Rebuild | Reads + writes | MiB read + written | Added RSS, MiB |
|---|---|---|---|
| 1.6 million | 1,616 + 391 | 86 + 219 | 33 |
| 2.4 million | 2,423 + 584 | 130 + 330 | 35 |
| 16 million | 16,166 + 3,775 | 862 + 2,279 | 58 |

Its segments are links to one file, so add one read for each, and up to 4 per MiB of the sorter's file if that is not cached: about 6,000 requests or 1 minute for 2.4 million, and 7 minutes for 16 million.
With 2,042 real full chunks, 0.3.0 needs 1.01 reads per chunk, which extrapolates to 6.7 hours, and the tables 0.006.

**Cost.** Three alternating runs of `store_benchmark throughput`, CPU in microseconds: a lone put 420-443 before and 421-554 now, one of 16 concurrent ones 155-179 and 173-187,
a removal 588-758 and 743-885. A lone put makes 3.19 writes instead of 3.05. The rates varied twofold between runs, and show nothing.

**Still in proportion to the store.** A running node gets the status of every segment each 10 s; with the scrubber that is 1.5 s of CPU a minute at 16 million chunks.
An index that a full disk keeps in memory needs its whole size there.

## 256 bands, and an earlier prefetch

The prefetch began after a tenth of the pages, but one sequential request reads 64 of them. It now begins after a 128th. With 16 million chunks and 256 bands, one run:

| Start | Reads | CPU, s | Peak RSS, MiB |
|---|---|---|---|
| After a crash | 958 | 1.1 | 61 |
| With all slots stale | **5,810**, from 14,061 with 64 bands | 30 | 60 |

A tenth of the chunks takes 210 and 667 reads. Later runs with 10 million chunks on a busy machine took 630 and 1,850 reads with 64 bands, and 1,196 and 2,520 with 256.
The 665 MiB of a stale start need only about 550 sequential requests. A prefetch from the first listing on would spare about 350 reads at that size, by calculation; it needs a hint through `ChunkStore`, and was not built.

`slots_benchmark 3.5 256 38 4096` has such a node among 470, with 7 copies. Its summaries take 34 MiB, and 10 when saved; a calculation had said over 40 and 15.
An eighth copy and absent siblings add lists, so the file's limit is now 63 MiB.

Attesting on stale summaries was rejected by reasoning. Absent siblings leave the shared lists valid, but their substitutes' lists are part of the catch-up, and checking those reads the same pages.
An index of over half the memory still has no prefetch. That would need a reader of SQLite's pages in file order, or another layout.
