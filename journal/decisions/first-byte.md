# The first byte of a range

## Problem

In `speed-reads` a cold client needed 1.73 s at the median, against 1.44 s in 0.1.0 and a goal of 0.9. Debug logs of real
reads and the code showed these serial steps:

- One random bootstrap node was asked, and then two nodes per hop, so the slower paths set the time.
- A new process never trusted its cache, so a warm client also began with a lookup.
- After a manifest of 4 kB the link counted as busy for half a second. The data chunk then waited for a confirmed lookup, and began on one flow.
- A flow stole blocks only when its own had run out, and then idled for a round trip.

## Roofline

A call over a new connection takes three round trips: TCP, TLS and the request. The test bed's round trips are uniform from 30 to 120 ms,
so the best of three is 52 ms. No byte may be written before its whole chunk matches its hash.

| Step of a cold read, 4 sections | Bound, s | Traced, s |
|---|---|---|
| Process start | 0.03 | 0.03 |
| Bootstrap node | 0.16 | 0.16-0.18 |
| A member of the manifest's section, unless the bootstrap node is one | 0.11 | 0.15-0.21 |
| A holder of the manifest | 0.14 | 0.15-0.30 |
| Lookup of the data chunk over an open connection | 0.05 | 0.11-0.31 |
| Dials to its holders, slow start, and 1 MiB at 100 Mbit/s | 0.33 | 0.36-0.60 |
| Sum | 0.82 | median 1.09 |

The traced column is five reads, two of them cold. The gap is the last two rows. A third of the holders are relayed, and a third of the rest send at
5 to 20 Mbit/s, so in the traces two or three holders supplied a chunk, at 35 to 50 Mbit/s together. With 64 sections, each lookup needs
one or two more hops, so no cold client can reach 0.9 s there. A warm one needs only the first, fourth and sixth step.

## Options

300 real nodes on a machine at a load average of 100 to 300; 40 cold reads each. The rows between two rules ran alternately.

| Client | p50, s | p90, s |
|---|---|---|
| Before | 2.07 | 2.66 |
| --- | | |
| Three nodes per hop; four holders at once, also before the lookup ends | 1.37 | 2.00 |
| And lookups of the other quarters of the address space, during the manifest's | 1.32 | 1.66 |
| And six holders | 1.27 | 1.52 |
| --- | | |
| The same | 1.20 | 1.59 |
| **And a fast flow keeps four requests queued, with duplicates** | 1.06 | 1.40 |
| Six requests, and up to three per block | 1.07 | 1.38 |

All this applies while at most four chunks are pending. It costs dials, up to six disk reads, and duplicates: one `get` of 16 MiB at 100 Mbit/s received 1.31
times the file. At 0.5 Mbit/s it was 1.10 times, and 86% of the link against 90 to 93% before; that run also had relayed nodes and a loaded machine.
The parallel hops start the first transfer of a cold `put` after 0.87 s instead of 1.13 s (medians of five), with no measurable gain in its total.

- **Wrong guess: never add a relayed source.** A few chunks then always took 2.5 to 3.3 s, and set a p99 of 2.2 s. Relayed holders now fill up to three sources.
- Not built: listing every section during the manifest's fetch would save a round trip on 300 nodes, and nothing on 30,000. Hashes per block
  would save about 0.2 s, for a new manifest format and 40 MB per 80 GB.

## The peer cache

Even without signatures, decoding 30,000 records added 0.31 s to a read (1.16 against 0.85 s). The file is in id order, so the client now decodes
512 evenly spaced records, and the runs between them when it uses their section. The format is unchanged. With only four sections
that gains nothing, but such a network cannot have 30,000 nodes.

## Runs

`7096fca` and `d746385` alternated three times on 32 cores. Each run had `speed-reads` and `speed-reads-cached` side by side, shortened to 34 s of reads of
8 MiB files, with seed 41 and no faults, beside `bench_playback.py --link-mbit 400 --inputs frames --size-mib 1024 --readers mount`.
A cell has 41 to 205 reads, so its p99 is about its maximum. The host withheld CPU from the first old run, which completed only 4 to 13
reads per cell, and from the first and third new ones. All bytes matched.

| p50 / p99, s | Before | After |
|---|---|---|
| Cold | 2.38 / 2.5, 1.45 / 2.4, 1.58 / 3.4 | 1.00 / 1.7, 0.95 / 1.4, 0.94 / 1.3 |
| Warm | 1.41 / 2.8, 1.26 / 2.4, 1.16 / 2.9 | 0.72 / 1.2, 0.66 / 1.1, 0.64 / 1.3 |
| Warm, 64 sections | 1.40 / 2.3, 1.23 / 3.3, 1.23 / 2.2 | 0.85 / 1.8, 0.77 / 1.3, 0.88 / 2.0 |
| The same with 30,000 further records | 2.61 / 3.2, 1.41 / 3.6, 1.46 / 3.1 | 1.15 / 2.0, 0.99 / 2.3, 0.98 / 3.8 |
| Mount, 1 GiB of frames, % of the link | 54.2, 82.7, 81.7 | 84.3, 88.4, 75.0 |

So the large cache still costs 0.1 to 0.3 s there, no less than before. A profile shows the 9 MB being copied and paged in. The padding also makes
sections of five real nodes look well known, which changes the choice of responders and stops the prefetch. The two shares were not separated.

The whole `speed-reads`, once on 8 cores and before relayed sources were restored, gave 1.09 / 2.2 s for 649 cold reads and 0.73 / 1.76 s for 1,190 warm ones; it was
stopped before its checker ran. The `link` scenarios ran once each, also before that change: `link-slow` and `link-100` on the loaded machine, the others on 8 cores.
In `link-verify` the put took 95.4 s, rereading 13 s, and the last probes 4 s.

## The read p99 of the simulated storm

It had risen from 41 to 79 s. The final check starts 100 reads at once, which needs 42 s at 20 Mbit/s. A test with 40 nodes showed that client
measuring 377 Mbit/s, starting all 100 transfers, and receiving 1.45 times the bytes through hedges. The simulator counted bytes when they entered
the downlink's queue, which no real process can. Counting them at its end took `storm --nodes 600` from 93.9 to 43.6 s, together with the changes above.
