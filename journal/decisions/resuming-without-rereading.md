# Resuming an upload without reading its saved part first

## The problem

The manifest needs each piece's key, and the key comes from the content. So a resumed upload read and encrypted all that it had saved before it sent
a new byte: by calculation 15 hours for 8 TB on a hard disk.

## Options

| Option | First new chunk saved, 0.8 TB; 8 TB | Against it |
|---|---|---|
| A second reader that starts at the resume offset | not built | Reads the new part twice, and the saved part on every file system |
| A checkpoint of the writer's state | not built | The manifest lags the data by up to 32,768 steps, and waits for the open pack. No state is small and closed |
| Record each stripe, and replay the records into the manifest | 10.4 s; over 150 s | 13 µs per chunk, mostly allocations and a binary search. I had guessed 4 |
| **The same, but a first pass writes no manifest** | 4.5 s; 49 s | The replay, 139 s at 8 TB, moves to the end |

The last row also replaced the sorted list of saved chunks with a hash table; the two changes were not measured apart. In the profiles of the third row, the
sort was half of the start, and the search 19% of the replay.

**Method:** `home_benchmark --unfinished` invents the records of a sparse file, whose last 100 MiB the real client then saves on 10 local nodes. One run each, with a cold
page cache, on 4 cores of a machine with a load over 100. The home had 83 and 832 MiB, and the client peaked at 155 and 371 MiB.

## What is trusted

A stripe is skipped for good only if its files have the same path, size, inode, and modification and change time, on a file system whose change time no program can set, and where a store
through a mapping sets it. The inode is there because `touch` of two cards' files gives them one change time. NTFS does not qualify, since a program can set or suspend its change time.

Everywhere else the second pass reads the skipped part, after the link has been busy with the rest. It is the ordinary writer, so a change needs no code of its own: it yields other chunks. The
same pass collects old receipts after a pause of a day, which used to recur on every later resume and is now done once. A copied card is trusted by its checksums.

A record is written once its chunks are *paid*, and used only if all are *saved*. That spared a signal from the sink. It has a SHA-256, because a damaged key would give a link that cannot be decrypted.

## What remains

- The stripes that were open at the interruption, of 200 MiB each, are read again. A file under that size is therefore always reread.
- If the balance covers the rest only within about 4% of the whole upload, `put` still reads the source first, to count.
- After a pause of a day the nodes do reread what is saved. Dropping that would report a chunk as saved on a receipt of any age.

**Tests:** `src/archive/saved_stripe_test.cpp`, `src/sdk/resume_test.cpp`.
