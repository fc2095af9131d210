# Parity and mirrored manifests

## Problem

A chunk is lost when all 7 holders are absent. With a share `p` of the nodes absent that is `p^7` of the
chunks, and an 80 GB file has 76,000. `durability_benchmark` confirms it with the production ranking: at
20% absent, 52 to 75% of such files lack a chunk, and at 35% all do. An eighth copy costs 14% and gains
one factor of `p`.

## Decisions

**200 + 4 Reed-Solomon, encoded by the client.** Parity chunks are ordinary paid chunks, so nodes and the
ledger did not change. ISA-L's Cauchy matrix is used, because every square part of it is invertible.
The matrix always has 200 columns and absent chunks count as zeros, so a stripe is encoded as it streams.

| Absent, of 30,000 | Chunks lost | Whole files of 1,000, seeds 1 / 2 / 3 | Without parity |
|---|---|---|---|
| 20% | 0.001% | 1,000 / 1,000 / 1,000 | 248 / 484 / 419 |
| 35% | 0.06% | 1,000 / 1,000 / 1,000 | 0 |
| 40% | 0.16% | 993 / 991 / 990 | 0 |
| 45% | 0.37% | 648 / 631 / 687 | 0 |

**Where a stripe's member list lives.** By calculation, not built:

| Option | Why not |
|---|---|
| In the parity chunks | they are full |
| A chunk of its own, mirrored | 2 more chunks per 200, so 3% in all |
| Recomputed from the walk | a shared link cannot read its siblings |
| A whole reference in every span | about 110 bytes on an 80-byte span, on the path to the first byte |

The list is therefore a block in the ordinary manifest chunks. Each index block or record has a table of
its few stripes, and a span has an index into it. A 2 GB file went from 1,910 to 1,951 chunks: 2.15%.

**Manifest chunks are mirrored instead of coded.** Reading the parity needs the manifest, so coding it
would need a second manifest. There is one per 1,000 data chunks, and both copies are lost with `p^14`.
A variant cannot serve as the mirror, because the ledger allows one variant of a content to be paid.

**Decoding needs no stripe in memory.** The decoder adds each arriving chunk to the same four rows as the
encoder, and solves a system of at most 4 unknowns. It stops after any 200 of 204, so it does not wait
for the retry budget of a second missing chunk. A reader stores again only the chunks that it missed itself;
the other absent ones may only have been slow.

**Stripes also end by age.** A manifest block waits for the parity of its pieces, and the queue of such
steps is bounded. With 4 KB files a stripe spans 100,000 steps, three times the queue, which would
deadlock. The interval is a multiple of 200, so a large file has only full stripes.

**An upload of 0.1.0 is upgraded by the ordinary writer**, with the stored tree as its source. A separate
pass over its chunks would be shorter, but would order them differently, and a later `put` of the card
would pay for a second set of parity. The first version also rewrote the cards that were added to such an upload
later. Their tails then shared packs, which were paid again, so a file with parity now keeps its spans.

## Speed

`archive_benchmark` on 2 GB, alternating with 2f6a5d8, on a machine with a load of 70 to 80 on 32 cores:

| Encoder | Write, MiB/s | CPU s | 2f6a5d8 |
|---|---|---|---|
| One worker call per chunk | 592, 637, 650 | 5.7, 5.9, 5.7 | 1,170 to 2,523 MiB/s; 3.9 to 4.4 s |
| 20 chunks per call, in blocks of 32 KiB | 1,091, 1,169, 1,190 | 5.2, 5.5, 5.7 | 974 to 2,094 MiB/s; 4.1 to 4.5 s |

The first version was bound by its two thread wake-ups per chunk, in series. Batches and blocks were measured
only together. The blocks were expected to save most of the added CPU time, and saved about a fifth of it.

I took the encoding of one stripe at a time for the next limit. That was wrong: the figures above mostly show the machine's load.
Alternating on 8 quiet cores, from memory:

| Encoder | Write, MiB/s | CPU s |
|---|---|---|
| 2f6a5d8, without parity | 2,718, 2,662, 2,348 | 4.2 to 4.4 |
| One batch at a time (kept) | 1,932, 1,966, 2,094 | 5.2 to 5.5 |
| Each batch split by columns over four threads (not kept) | 1,819, 2,080, 2,395 | 4.9 to 5.8 |
| The multiplication left out, as a bound | 1,755, 1,999, 2,025 | 4.8 to 5.0 |

So no faster encoder can gain anything. ISA-L takes 7.5% of the profile. What else separates the two releases was not isolated, because
both are well above the 1,190 MiB/s of the fastest link.
