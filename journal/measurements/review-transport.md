# Review of the client's connections

By an independent tester (a model), with real programs on loopback, on one overloaded machine. Each figure is one run, so only stalls are significant.

## A router with a small table

nftables filtered the client's new connections. `ct count` modelled a table that frees an entry at the close ("open"), and a set with a size and a timeout one that keeps it for 120 s.
The table shows the seconds of a `get` of 800 MiB from 900 nodes, with default options. Excess SYNs were dropped. Every finished `get` returned the right bytes.

| Entries | f9b22bd3 | New |
|---|---|---|
| 2,000, for 120 s | 8.9 | 10.3, with 866 SYNs, so the table never filled |
| 550, open | 8.9, with 461 SYNs | **unfinished after 45**; 8.6 |
| 550, for 120 s | | **unfinished after 45** |
| 400, open; for 120 s | | 18.3; 5.0 (not filled) |
| 300, open; for 120 s | | 8.8; 17.7 |
| 250, open | unfinished after 45 | 11.5 |

With 100 nodes and 60 MiB, 64 entries cost both versions at most 13 s. ICMP rejections cost little even with 16 entries. With drops and 16 or 32 entries, neither version finished a `get` in 40 s, and `put` took 25 s or more.

So a table of a few hundred free entries can stall a `get`. No stalled run was left to finish. The defects are not fixed:

1. When only the last chunks wait for dials, no bytes arrive, and `DialStallMonitor` takes that for an outage. The client does not back off, and `bottleneck` says `nodes`.
2. A detection is discarded while the estimate is under 1,000 entries. With 400 entries, eight were discarded in one run.
3. After a back-off, `bottleneck` says `router`, but with entries that last 120 s the read can stay slow. By reading, the likely cause is that the lower limit closes idle connections, which could relay, and keeps the stalled dials.

An attempt at the first defect lowered the dial budget for 15 s after 3 s of dials without a received byte. Three of its seven runs still took over 30 s, all after a back-off, so it was discarded.

## What held

| Promise | Check |
|---|---|
| `--bwlimit` is a total across threads | With 100 nodes, IP bytes over 5 s were within 1% of 4M and 2% of 256K, and about 65 KiB/s at 64K. The first interval was up to 10% over. Only `get` ran at 256K |
| The timetable | A running `get` went from 259 to about 4,100 KiB/s at the given minute |
| A low descriptor limit | `put` and `get` succeed among 100 nodes with limits of 1,024, 256, 128, 64 and 40 |
| Ciphers and versions | A client without AES instructions (under QEMU), one with them, and that of f9b22bd3 each save and read on new nodes and on those of f9b22bd3. The negotiated suite was not observed |
| Parity | On x86, `isal_vector.c` equals ISA-L's portable and assembly code in 6,000 random cases, with lengths from 0 to 1 MiB and offsets up to 32, under ASan and UBSan |

## Not tried

A full table of 2,000 entries, an explicit `--nat-entries`, a `put` that fills a table among 900 nodes, the daemon's rate limit, lost keepalive probes, nodes without AES instructions, ARM, and the Windows and macOS builds.
