# The client with a million files, and a home of many TB

**Method:** The real programs on one busy machine, one run each, so only memory and bytes are reliable. The trees have files of 100 bytes and no MHL list, and
so omit the memory per chunk. The large homes repeat one real row of `saved_chunks`.

| Peak MiB | 0.3.0, 100,000 files | Now, 100,000 | Now, a million | Goal |
|---|---|---|---|---|
| `find` | 81 | 44 | 46 | 256 |
| `verify --sample 1` | 172 | 43 | 126 | 256 |
| `verify --all --report` | 198 | 58 | 172 | 256 |
| `put --verify` | 149 | 96 | **318** | 256 |

- `verify` built one JSON value of all files, also for text output, and the report as one string. Both are now written as they are produced.
- `ProbedFiles` keeps a name and 64 bytes per file. A second walk of the manifest would keep nothing, but would download it twice, and could fail after the probes had succeeded.
- The verdict kept a map with two strings and a nested map per file. It now keeps 32 bytes, and the old form only for files that an MHL list records.
- `find` stores a link's files in pages of 10,000. It still keeps all matches.
- `put --verify` misses the goal. `put` alone peaks at 123 MiB, and the two structures above add about 120; the rest was not profiled.

| Home with a million chunks | 0.3.0 | Now | Change |
|---|---|---|---|
| `ls` with that upload unfinished | reads 1,316 MiB, 3.8 s | under 1 MiB, 0.04 s | Triggers keep the sum. The migration computes it once |
| `init` | reads 2,665 MiB, 55 s | under 1 MiB, 0.06 s | A large database is checked only after a query has found damage |
| Nodes' reads per saved byte, for a resume 25 h after the start, with 120 chunks | 5.0 | 0.0 | The 24 hours count from the last saved chunk |

A home of 100,000 chunks gives the same reads for the first two rows. A resume at once showed 0.4 in this run and 0.0 with 0.3.0; the measurement includes the nodes' own replication.
After a pause of 24 hours the receipts are still collected again, on each later resume too, because the home does not know which of them it has renewed.

**Not done**

- *The home's size* stays at 1,426 bytes per chunk, or 280 GB for 200 TB. The address and seven signatures alone are 480 bytes, or 94 GB, so no encoding reaches 80 GB. It needs
  a decision to drop the quotes of finished uploads, which `receipts` prints.
- *A resumed upload* still reads its receipts (1,440 MiB and 80 MiB of memory per million chunks), and its source from the start. Skipping needs each stripe's pieces and keys in the home, and a file system
  whose times show every change, which exFAT is not. A second reader that sends whole pieces from the resume offset on would trust nothing and fill the link at once. But it reads those pieces twice, so by
  calculation it loses wherever the link has over half the source's rate. Neither was built.

**Later:** both were built; see [the home's size](../decisions/home-size.md) and [resuming](../decisions/resuming-without-rereading.md).
`put --verify` still misses its goal. I guessed that the MHL check's list of all paths was the cause, and built it only for trees with lists. One run with a million files then
peaked at 349 MiB. It had reached only 196 MiB after about three quarters of its time, so the peak comes late, probably with the probes. It was not profiled.

**The probes were the cause.** `ProbedFiles` grew on the heap while the payload arena kept the comparison's buffers. The verdict now drops that list beyond 100,000 files, records the hashes during
the listing, and lists a tree again only to name its damaged files. With a million files of 100 bytes on tmpfs, one run each, the peak fell from 322 to 245 MiB.
If the probes of so large a tree fail, the error no longer names the unchecked files.
